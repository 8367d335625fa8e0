#include "lab/link/nr_sensing.h"

#include <algorithm>

#include "lab/link/propagation.h"

namespace sidelink::lab {
namespace {

// The threshold rises by 3 dB until this many of the candidates are left.
constexpr size_t kLeftOneIn = 5;

}  // namespace

uint32_t NrResource::overlap(const NrResource& other) const {
  const uint32_t from = std::max(first, other.first);
  const uint32_t until = std::min(first + width, other.first + other.width);
  return slot == other.slot && from < until ? until - from : 0;
}

// A subchannel has 120 subcarriers.
NrSensing::NrSensing(double threshold_dbm) : threshold_(120 * from_decibels(threshold_dbm)) {}

void NrSensing::note(const Announcement& heard, int64_t slot_now) {
  if (heard_.size() == heard_.capacity())
    std::erase_if(heard_, [&](const Announcement& each) { return each.resource.slot < slot_now; });
  if (heard.power >= threshold_) heard_.push_back(heard);
}

bool NrSensing::is_taken(const NrResource& resource, bool only_by_safety) const {
  return std::ranges::any_of(heard_, [&](const Announcement& each) {
    return each.resource.overlap(resource) > 0 && (each.safety || !only_by_safety);
  });
}

std::optional<NrResource> NrSensing::select(const Wish& wish, Dice dice) const {
  const uint32_t places = wish.subchannels - wish.width + 1;
  std::vector<Announcement> candidates;
  for (int64_t slot = wish.slot_first; slot <= wish.slot_last; ++slot)
    for (uint32_t first = 0; first < places; ++first) candidates.push_back({{slot, first, wish.width}});
  for (const Announcement& each : heard_) {
    if (each.resource.slot < wish.slot_first || each.resource.slot > wish.slot_last) continue;
    for (Announcement& candidate :
         std::span(candidates).subspan((each.resource.slot - wish.slot_first) * places, places))
      if (candidate.resource.overlap(each.resource) > 0)
        candidate.power = std::max(candidate.power, each.power);
  }
  std::erase_if(candidates, [&](const Announcement& each) {
    return std::ranges::count(wish.own_slots, each.resource.slot) > 0;
  });
  if (candidates.empty()) return {};

  double threshold = threshold_;
  const auto is_free = [&](const Announcement& each) { return each.power < threshold; };
  while (std::ranges::count_if(candidates, is_free) * kLeftOneIn < candidates.size()) threshold *= 2;
  std::erase_if(candidates, [&](const Announcement& each) { return !is_free(each); });
  return candidates[dice.below(candidates.size())].resource;
}

}  // namespace sidelink::lab
