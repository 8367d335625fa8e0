// A car's copies of its relays' counts of downlinks, one for each session, stream and day.
//
// A leg is billed at the larger of its two ends' counts, and only the relay's has the downlinks that were
// lost. If a relay died with part of its count unsaved, the car's would pass it and hide those. So each reply
// tells the car the relay's count, the car adds what arrives after it, and it reports the sum as the relay's
// own entry. A copy is never above the relay's true count, and copies of an entry merge by taking the larger.
#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"
#include "wire/usage.h"

namespace sidelink::car {

class RelayCounts {
 public:
  struct Downlink {
    uint32_t counter = 0;
    uint64_t bytes = 0;            // as billed
    std::optional<uint64_t> told;  // the count before it, if it has a reply
  };

  void restore(const LedgerEntry& entry) {
    copies_[entry.key].down = std::max(copies_[entry.key].down, entry.down);
  }
  void note_received(const EntryKey& key, const Downlink& downlink, Instant now);

  // Adds those that are unacknowledged, but for the ones that are still growing in the session `staying_in`.
  void add_unsaved(std::vector<wire::ReportEntry>& entries, std::optional<WriterId> staying_in,
                   Instant now) const;
  void note_saved(const EntryKey& key, uint64_t down);

  size_t size() const { return copies_.size(); }
  void add_held(std::vector<LedgerEntry>& entries) const;

 private:
  struct Copy {
    uint64_t down = 0;
    uint32_t told_until = 0;  // the counter of the first downlink that no reply has covered
    Instant heard = kLongAgo;
  };

  void make_room_for(const EntryKey& key);
  void forget_old_questions(const EntryKey& key, Instant now);

  std::map<EntryKey, Copy> copies_;
};

}  // namespace sidelink::car
