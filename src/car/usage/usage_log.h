// The car's side of the ledger: what it has sent and received over cellular, and how much of that a relay has
// acknowledged. It does not know when a report goes out, or who pays for it.
#pragma once

#include <deque>
#include <map>

#include "car/common/context.h"

namespace sidelink::car {

class UsageLog {
 public:
  explicit UsageLog(Context& context);

  // Sizes are those of UDP payloads. Whatever is sent carries the mark that day_mark() gives at that moment.
  wire::DayMark day_mark() const { return wire::DayMark::kUndated; }
  void count_sent(StreamId stream, SiteId site, size_t datagram_bytes);
  void count_received(StreamId stream, SiteId site, size_t datagram_bytes, wire::DayMark day);
  void take_back(StreamId stream, SiteId site, size_t datagram_bytes);  // it was counted, but not sent

  // A handshake carries the first, and its answer the relay's time.
  wire::CarClocks clocks() const { return {context_.wall}; }
  void count_handshake_answer(StreamId stream, SiteId site, size_t datagram_bytes, WallTime relay_time);

  // A report of up to `entries_max` totals, for a datagram of that stream to that site. It includes that
  // datagram, which has `carrier_bytes` besides the report.
  wire::UsageReport report(StreamId stream, SiteId site, size_t carrier_bytes, size_t entries_max) const;
  void note_reported(const wire::UsageReport& report);
  void note_saved(wire::ReportNumber number);

  // Forgets saved totals of streams that are long over. `live` says which streams must be kept.
  void trim(const std::vector<StreamId>& live);

  std::vector<LedgerEntry> held() const;

 private:
  struct Totals {
    uint64_t up = 0;
    uint64_t down = 0;
    uint64_t up_saved = 0;
    uint64_t down_saved = 0;
    uint64_t last_use = 0;

    bool saved() const { return up <= up_saved && down <= down_saved; }
  };

  void count(StreamId stream, SiteId site, uint64_t up, uint64_t down);
  std::vector<wire::ReportEntry> unsaved(StreamId stream, SiteId site, size_t count_max) const;
  EntryKey key_of(StreamId stream, SiteId site, std::optional<WriterId> writer = {}) const;
  uint64_t droppable(const EntryKey& key) const;

  Context& context_;
  std::map<EntryKey, Totals> totals_;
  std::deque<wire::UsageReport> reports_;  // sent, and perhaps yet to be acknowledged
  uint16_t report_number_ = 0;
  uint64_t uses_ = 0;
};

}  // namespace sidelink::car
