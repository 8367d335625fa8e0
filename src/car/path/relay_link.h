// What the paths of all of a car's streams share: its modem, the relays in reach, what a message costs, and
// the business between the car and its relays that rides on their messages, which is ledger reports and
// revocations. It chooses no relay.
#pragma once

#include "car/common/allowance.h"
#include "car/common/path_state.h"
#include "car/path/relay_sessions.h"
#include "car/path/site_sweep.h"

namespace sidelink::car {

class RelayLink {
 public:
  using Delivery = RelaySessions::Delivery;

  // Where a message goes, and who pays for it.
  struct Route {
    StreamAt place;
    Allowance& allowance;
    int64_t kept = 0;  // must be left afterwards
  };

  RelayLink(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  void set_cell(wire::CellId cell) { sessions_.set_cell(cell); }
  void set_home(SiteId site) { address_changes_ += std::exchange(home_, site) != site ? 1 : 0; }
  size_t header_bytes_max() const;  // to or from any relay in reach
  void set_modem_up(bool up) { address_changes_ += std::exchange(modem_up_, up) != up ? 1 : 0; }
  SiteId home() const { return home_; }
  bool online() const { return modem_up_ && home_ != kNoSite; }
  // The state of a path that the fleet has stopped, or that a monthly limit has. Such a path is paused: its
  // stream still lends credit, from which each car asks relays for news, and it goes on once it may.
  std::optional<PathState> pause() const;
  uint32_t address_changes() const { return address_changes_; }  // relays must hear from the car after each

  // A call pays for as many probes as its reply can hold. This is what one with so many has left over.
  static int64_t unused_by_reply(size_t probes);

  // Whether a car in that cell can reach that relay. One whose cell is unknown may.
  bool in_reach(SiteId cell, SiteId relay) const;
  // The relays in our reach: our own site's, and then the others in an order that all of a stream's cars
  // share.
  std::vector<SiteId> candidates(StreamId stream) const;

  // Each is false if it could not be paid for.
  bool attach(const Route& route, Instant now, AttachedCounts counts = {}, ByteView deposit = {});
  bool post(const Route& route, wire::UpMessage message, Instant now);

  // A try that no other may follow. It has a report, if that can be paid for.
  bool post_last_try(const Route& route, wire::UpMessage message, Instant now);

  // For a path that has just come back, whose next message is a round away.
  void report_if_overdue(const Route& route, Instant now);

  // Ends a session with as long a report as can be paid for. One `in_rhythm` puts off the next routine one.
  void close(const Route& route, bool in_rhythm, Instant now);

  // Tells the relay whom this car deals with, unless it knows, and fetches a record or a renewal that waits.
  // A session's first question pays for none, unless the car may be unable to afford a second.
  // False if it could not be paid for.
  bool fetch_revocations(const Route& route, Instant now, bool in_one_question = false);
  // The same at a relay that carries no repairs, and so may die unnoticed: once for each word from it.
  bool fetch_if_answering(const Route& route, Instant now);
  void note_video(size_t bytes) { sweep_.note_video(bytes); }  // which pays for questions about far sites

  // A stream's last report is paid for as the car leaves it, and is tried up to three times.
  void enter(StreamId stream);
  void leave(const Route& route, Instant now);
  int64_t last_report_bytes(const Allowance& allowance) const;
  bool closed() const { return streams_.empty() && last_reports_.empty(); }

  std::optional<Delivery> on_datagram(ByteView datagram, Instant arrived);
  void tick(Instant now);
  Instant next_wakeup() const;

  UsageLog& usage() { return usage_; }
  RelaySessions& sessions() { return sessions_; }
  const RelaySessions& sessions() const { return sessions_; }

 private:
  struct LastReport {
    StreamAt place;
    Credit fund;
    Instant began;
    Instant due;
  };

  wire::Concerns concerns(SiteId about = kNoSite) const;
  void end_last_reports(const auto& is_over);
  bool post_try_with_report(Route route, wire::UpMessage& message, Instant now);
  bool post_parting_try(const Route& route, wire::UpMessage& message, Instant now);
  SiteId next_in_sweep(const Route& route, const RelaySession::Question& last, Instant now);
  bool hand_in_deposit(Route route, const wire::UpMessage& message, Instant now);
  bool city_has_changed() const;
  void advance_month();
  bool send(const Route& route, wire::UpMessage& message, size_t entries_max, Instant now,
            bool in_rhythm = true);

  Context& context_;
  UsageLog& usage_;
  RelaySessions sessions_{context_, usage_};
  SiteSweep sweep_{raw(context_.writer)};
  SiteId home_ = kNoSite;
  bool modem_up_ = true;
  uint32_t address_changes_ = 0;
  std::vector<StreamId> streams_;
  std::vector<LastReport> last_reports_;
  StreamAt tried_last_;
  StreamAt fetched_last_;
  int parting_reports_owed_ = 0;
  Instant unseated_since_ = kLongAgo;  // the first try without a seat since the last report
  Instant handed_in_at_ = kLongAgo;
  Instant deposit_unpaid_since_ = kNever;
  Instant reported_at_ = kLongAgo;
  bool reported_away_ = false;
  int unacknowledged_ = 0;  // reports since the last acknowledgement
};

}  // namespace sidelink::car
