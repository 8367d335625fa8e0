#include "car/usage/relay_counts.h"

namespace sidelink::car {
namespace {

// Longer than the gaps between a relay's replies in a stream that is still there.
constexpr Duration kGrowingFor = 3s;

// A car that only asks about revocations has a new session every few seconds, and reports none of them.
constexpr ptrdiff_t kCopiesOfLegMax = 4;

// It also asks the relays in turn. A relay that works has long saved its count of so short a session.
constexpr Duration kSavedWithin = 10s;
constexpr uint64_t kQuestionBytesMax = 500;
constexpr size_t kOldQuestionsMax = 2;  // of a stream, on one day

}  // namespace

// The smallest goes, since it can hide the least. The relay's count and the car's own both have its bytes.
void RelayCounts::make_room_for(const EntryKey& key) {
  const auto first = copies_.lower_bound({key.car, key.stream, key.site, key.side, WriterId{}});
  const auto end = copies_.upper_bound({key.car, key.stream, key.site, key.side, WriterId{UINT64_MAX}});
  if (std::distance(first, end) >= kCopiesOfLegMax)
    copies_.erase(
        std::ranges::min_element(first, end, {}, [](const auto& each) { return each.second.down; }));
}

// Those that were restored stay, since this run cannot know how old they are.
void RelayCounts::forget_old_questions(const EntryKey& key, Instant now) {
  std::vector<std::pair<Instant, EntryKey>> old;
  for (auto each = copies_.lower_bound({key.car, key.stream, SiteId{}, key.side, WriterId{}});
       each != copies_.end() && each->first.stream == key.stream; ++each) {
    const Copy& copy = each->second;
    if (copy.heard != kLongAgo && now - copy.heard > kSavedWithin && copy.down <= kQuestionBytesMax)
      old.emplace_back(copy.heard, each->first);
  }
  std::ranges::sort(old, std::greater{});
  for (; old.size() > kOldQuestionsMax; old.pop_back()) copies_.erase(old.back().second);
}

void RelayCounts::note_received(const EntryKey& key, const Downlink& downlink, Instant now) {
  if (!copies_.contains(key)) {
    forget_old_questions(key, now);
    make_room_for(key);
  }
  Copy& copy = copies_[key];
  copy.heard = now;
  if (downlink.counter < copy.told_until) return;
  copy.down += downlink.bytes;
  if (!downlink.told) return;
  copy.down = std::max(copy.down, *downlink.told + downlink.bytes);
  copy.told_until = downlink.counter + 1;
}

void RelayCounts::add_unsaved(std::vector<wire::ReportEntry>& entries, std::optional<WriterId> staying_in,
                              Instant now) const {
  for (const auto& [key, copy] : copies_) {
    if (key.writer != staying_in || now - copy.heard >= kGrowingFor)
      entries.push_back({key.stream, key.site, key.writer, 0, copy.down, {}, Side::kRelay});
  }
}

void RelayCounts::note_saved(const EntryKey& key, uint64_t down) {
  const auto found = copies_.find(key);
  if (found != copies_.end() && found->second.down <= down) copies_.erase(found);
}

void RelayCounts::add_held(std::vector<LedgerEntry>& entries) const {
  for (const auto& [key, copy] : copies_) entries.push_back({key, 0, copy.down});
}

}  // namespace sidelink::car
