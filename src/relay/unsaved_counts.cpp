#include "relay/unsaved_counts.h"

namespace sidelink::relay {
namespace {

constexpr size_t kOfCarMax = 8;
constexpr int kToldMax = 3;

}  // namespace

bool UnsavedCounts::Kept::is_owed_to(WriterId asker) const {
  return run != asker && told_of(asker) < kToldMax;
}

const std::atomic<bool>& UnsavedCounts::open(CarId car, WriterId run) {
  Car* known = nullptr;
  cars_.change(car, [&](auto& part) {
    const auto [place, is_new] = part.try_emplace(car);
    known = &place->second;
    if (is_new) known->first_run = run;
    if (known->first_run != run) known->has_restarted = true;
    ++known->accounts;
  });
  return known->has_restarted;
}

void UnsavedCounts::close(CarId car, bool saved, size_t cars_max) {
  cars_.change(car, [&](auto& part) {
    Car& known = part.at(car);
    if (saved) known.kept.clear();
    if (--known.accounts > 0) return;
    if (known.kept.empty()) return void(part.erase(car));
    const auto has_gone = [&](const auto& each) { return each.second.accounts == 0 && each.first != car; };
    const auto other = cars_.size() > cars_max ? std::ranges::find_if(part, has_gone) : part.end();
    if (other != part.end()) part.erase(other);
  });
}

bool UnsavedCounts::has_earlier(CarId car, WriterId run) {
  bool has = false;
  cars_.change(car, [&](auto& part) {
    has = std::ranges::any_of(part.at(car).kept, [&](const Kept& each) { return each.is_owed_to(run); });
  });
  return has;
}

void UnsavedCounts::keep(CarId car, WriterId run, const wire::ReportEntry& count) {
  cars_.change(car, [&](auto& part) {
    std::vector<Kept>& kept = part.at(car).kept;
    std::erase_if(kept, [&](const Kept& each) {
      return each.count.stream == count.stream && each.count.writer == count.writer;
    });
    if (kept.size() == kOfCarMax) kept.pop_back();
    kept.insert(kept.begin(), {run, count});
  });
}

std::vector<wire::ReportEntry> UnsavedCounts::take_earlier(CarId car, WriterId run) {
  std::vector<wire::ReportEntry> counts;
  cars_.change(car, [&](auto& part) {
    if (!part.contains(car)) return;
    std::vector<Kept*> earlier;
    for (Kept& each : part.at(car).kept)
      if (each.is_owed_to(run)) earlier.push_back(&each);
    std::ranges::stable_sort(earlier, {}, [&](const Kept* each) { return each->told_of(run); });
    earlier.resize(std::min(earlier.size(), wire::kEarlierCountsMax));
    for (Kept* each : earlier) {
      each->told = each->told_of(run) + 1;
      each->told_to = run;
      counts.push_back(each->count);
    }
  });
  return counts;
}

}  // namespace sidelink::relay
