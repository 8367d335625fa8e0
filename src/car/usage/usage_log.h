// The car's side of the ledger: what it has sent and received over cellular, what became of its video, and
// how much of that a relay has acknowledged. It does not know when a report goes out, or who pays for it.
#pragma once

#include <deque>
#include <map>

#include "car/common/context.h"
#include "car/usage/relay_counts.h"
#include "car/usage/spare_copies.h"
#include "wire/cellular.h"

namespace sidelink::car {

class UsageLog {
 public:
  explicit UsageLog(Context& context);

  void set_home(SiteId site);
  void advance(Instant now);  // before anything else that happens at that time

  // The day to name in a datagram. It is kNoDay while the date is unknown.
  Day today() const { return context_.calendar.today(); }
  void note_relay_time(WallTime time);  // before the datagram that brought it is counted

  // A datagram is filed under the day that it names. Sizes are those of UDP payloads. A `session` is given by
  // the name of its handshake, which is the writer of the relay's entries for it.
  // An uplink is counted only once it is known to have left, since the ledger never takes a total back.
  Charge charge_for(SiteId site, ByteView datagram);
  void settle(const Charge& charge, bool left);
  bool all_settled() const { return unsettled_ == 0; }
  // Gives what it is billed.
  uint64_t count_received(const wire::CellularDatagram& parsed, size_t datagram_bytes, WriterId session,
                          std::optional<uint64_t> relays_count);

  // Video is filed under the site that last carried its stream's repair path, or else under the car's own.
  void note_serving(StreamId stream, SiteId site);
  void count_video(StreamId stream, const Video& video);
  // The times of views can wait, so they are in no report while a search for a path may need the bytes.
  void note_seeking(bool seeking) { seeking_ = seeking; }

  // A report of up to `entries_max` totals, for a datagram of that stream to that site. It includes that
  // datagram, which has `carrier_bytes` besides the report. `staying_in` is its session, unless it is
  // closing.
  wire::UsageReport report(StreamId stream_on_day, SiteId site, size_t carrier_bytes, size_t entries_max,
                           std::optional<WriterId> staying_in = {}) const;
  // How many legs besides that one have bytes that are unacknowledged, and that were not yet reported in that
  // session. They come first in its reports, since this car may have the only count of them.
  size_t news_count(StreamId stream_on_day, SiteId site, WriterId session) const;
  void note_reported(const wire::UsageReport& report, WriterId session, ByteView deposit = {});
  // While no relay answers, adds the legs of which the fewest relays have been told. A car cannot tell a dead
  // relay from one that only lacks its sender.
  void add_other_legs(wire::Origin& origin, StreamId stream_on_day, SiteId site) const;
  void note_told(const wire::Origin& origin, StreamId stream_on_day, SiteId site);
  // An origin tells only of its own day. So a stranded car's try has this report, if its stream has
  // unacknowledged bytes of another day. It has bytes alone, and its acknowledgement changes nothing here.
  std::optional<wire::UsageReport> report_of_other_days(StreamId stream_on_day, SiteId site,
                                                        size_t carrier_bytes) const;
  // That stream has had its last report, at that site. Its other legs are stranded if they did not fit.
  void note_closed(StreamId stream, SiteId site);
  void note_reply(const wire::Reply& reply);

  // What the next uplink of that stream to that site would bring the car's count to, but for its own bytes.
  uint64_t counted_up(StreamId stream_on_day, SiteId site) const;

  // Takes in what an earlier run stored. A second copy of an entry changes nothing.
  void restore(const std::vector<LedgerEntry>& entries);

  // Relays have stopped answering, acknowledging or saving, and have taken nothing since.
  bool stranded() const { return stranded_; }
  bool unanswered() const;  // for longer than a working path takes
  bool awaits_relay() const { return stranded_ || unacknowledged_since_ != kNever; }
  std::vector<wire::ReportEntry> newest_unsaved_bytes() const;            // as many as a report holds
  std::optional<wire::ReportEntry> unsaved_video(StreamId stream) const;  // of today
  // A relay has our counts. Its reply says whether it has the deposit too, if one went with them.
  void note_taken(const wire::Reply& reply, ByteView deposit);
  SpareCopies& spares() { return spares_; }

  size_t held_count() const { return totals_.size() + relay_counts_.size(); }
  std::vector<LedgerEntry> held() const;
  // The same, once each has a key that will never change.
  std::vector<LedgerEntry> to_store();

 private:
  // What one relay has been told of a leg.
  struct Told {
    WriterId session{};
    uint64_t bytes = 0;  // in that session's last report of it
    uint64_t up = 0;     // in a try
  };

  struct Totals {
    uint64_t up = 0;
    uint64_t down = 0;
    Video video;
    uint64_t saved = 0;  // sum_of() the totals that were last acknowledged
    uint64_t bytes_saved = 0;
    uint64_t times_saved = 0;  // of views. They grow seldom, and reports leave them out meanwhile
    uint64_t began_saved = 0;  // likewise
    Instant last_use;
    std::map<SiteId, Told> told;
  };

  struct Sent : wire::UsageReport {
    Bytes deposit;
  };

  void note_saved(const wire::Reply& reply);
  void add(const LedgerEntry& entry);
  void file(const LedgerEntry& entry);
  void file_video(StreamId stream, Video video);
  void file_waiting_video();
  EntryKey key_of(StreamId stream_on_day, SiteId site) const;
  EntryKey video_key_of(StreamId stream) const;
  EntryKey key_of(const wire::ReportEntry& entry) const;
  const Totals* find(const EntryKey& key) const;
  void put_away(std::map<EntryKey, Totals>::iterator totals);
  uint64_t news_bytes(const EntryKey& key, const Totals& totals, const EntryKey& first,
                      std::optional<WriterId> session) const;
  std::vector<wire::ReportEntry> unsaved(const EntryKey& first, size_t count_max,
                                         std::optional<WriterId> staying_in) const;
  void count_carrier(wire::UsageReport& report, size_t carrier_bytes) const;
  wire::ReportEntry entry_of(const EntryKey& key, const Totals& totals) const;

  Context& context_;
  Instant now_;
  SiteId home_ = kNoSite;
  std::map<EntryKey, Totals> totals_;  // those that a relay has yet to acknowledge
  // The others. The ledger keeps the larger of two totals with one key, so a leg that is taken up again must
  // go on from here, and not from zero.
  std::map<EntryKey, Totals> saved_;
  Instant saved_pruned_at_ = kLongAgo;
  // Frames that were counted before the date was known. No datagram names their day, so they can wait for one
  // until they have to be stored.
  std::map<StreamId, Video> waiting_video_;
  SpareCopies spares_{context_.id(), context_.trust.root().key};
  RelayCounts relay_counts_;
  std::deque<Sent> reports_;                             // sent, and perhaps yet to be acknowledged
  std::deque<std::pair<StreamId, SiteId>> reported_to_;  // of the last few streams, the newest first
  std::deque<std::pair<StreamId, SiteId>> served_at_;    // likewise
  CarStanding standing_saved_;
  Instant standing_saved_at_ = kLongAgo;
  wire::ReportNumber report_number_ = 0;
  size_t unsettled_ = 0;
  Instant unanswered_since_ = kNever;      // the first uplink since the last downlink
  Instant unacknowledged_since_ = kNever;  // and since the last acknowledgement
  // Another relay's answer says nothing for these, since an attach tells of no other leg.
  std::map<SiteId, Instant> attaching_since_;
  bool stranded_ = false;
  bool seeking_ = false;
};

}  // namespace sidelink::car
