// The car's side of the ledger: its running totals and its outages, and how much of them a relay has
// acknowledged.
#pragma once

#include <deque>
#include <map>

#include "car/common/context.h"

namespace sidelink::car {

class Tally {
 public:
  explicit Tally(Context& context);

  void count(StreamId stream, SiteId site, uint64_t up, uint64_t down);
  void take_back(StreamId stream, SiteId site, uint64_t up);

  // The totals for that stream and site, then those that are unacknowledged, the stream's own first.
  std::vector<wire::ReportEntry> unsaved(StreamId stream, SiteId site, size_t count_max) const;

  // The car has lost service, or has it again. `from` is `now` on the clock of that site's relay.
  void begin_outage(SiteId site, wire::Stamp from, Instant now);
  void end_outage(Instant now);
  std::vector<wire::Outage> unsaved_outages(size_t count_max, Instant now) const;  // newest first

  uint16_t next_report_number() const { return report_number_; }
  void note_reported(const wire::Heartbeat::Report& report);
  void note_saved(uint16_t report_number);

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

  struct Outage {
    wire::Outage span;
    Instant began;
  };

  EntryKey key_of(StreamId stream, SiteId site, std::optional<WriterId> writer = {}) const;
  uint64_t droppable(const EntryKey& key) const;

  Context& context_;
  std::map<EntryKey, Totals> totals_;
  std::optional<Outage> present_outage_;
  std::deque<Outage> outages_;                   // over and unacknowledged, newest first
  std::deque<wire::Heartbeat::Report> reports_;  // sent, and perhaps yet to be acknowledged
  uint16_t report_number_ = 0;
  uint64_t uses_ = 0;
};

}  // namespace sidelink::car
