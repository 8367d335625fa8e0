// The relay's side of the ledger: its own running totals, and which cars' reports wait to be saved. Each
// total is handed over once; getting it saved is the ledger's business.
//
// An account is one session's, stream's and day's, and its writer is the name of the session's handshake. The
// car knows that name, so it can enter what it was told of an account if this relay dies before saving it.
//
// The relay does the same for the car. Only the car's count has the uplinks that were lost, so if the car
// forgot its last ones, the lost would hide them. An account therefore carries that count on from each
// report.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>

#include "base/prefetch_map.h"
#include "relay/context.h"
#include "wire/cellular.h"

namespace sidelink::relay {

class Accounts {
 public:
  // Whom to tell once a car's report is saved.
  struct Receipt {
    uint32_t session = 0;
    wire::ReportNumber report = 0;
    StreamId stream{};
    std::optional<uint16_t> closing_echo;  // the heartbeat whose reply is waiting for this
    Instant arrived;
    bool brief = false;  // its acknowledgement must not take the place of one that is waiting
    bool with_deposit = false;
    bool of_attach = false;  // and of no report
  };

  explicit Accounts(Context& context) : context_(context) {}

  // A datagram is filed under the day that it names, whichever that is. A car chooses the day, and what is
  // sent to it names day_for() the last that it chose. Sizes are as billed. A downlink is counted
  // only once it is known to have left, since the ledger never takes a total back.
  Day day_for(Day named) const { return named == kNoDay ? day_of(context_.wall) : named; }
  Day day_after_midnight(Day day, Instant now) const;  // today, if two clocks say that it has just ended
  bool doubts_day(Day day, Instant now) const;  // our clock says otherwise, and no other has been heard
  void count_sent(const Charge& charge, Instant now);
  void count_received(const Payer& payer, const wire::CellularDatagram& parsed, size_t bytes, Instant now);
  uint64_t down_count(const Payer& payer, StreamId stream_on_day) const;
  bool has_earlier_counts(const Payer& payer, StreamId stream_on_day) const;  // see UnsavedCounts
  void prefetch(const Payer& payer, StreamId stream_on_day) const {
    accounts_.prefetch_entry(key_of(payer, stream_on_day));
  }
  void prefetch_reported(CarId car, StreamId stream_on_day) const {
    reported_.prefetch_entry({car, stream_on_day});
  }

  // `counted_before` is the car's own count of the uplinks before it.
  void count_attach(const Payer& payer, StreamId stream_on_day, size_t bytes, uint64_t counted_before,
                    Instant now);
  // The car says that it has sent `up` bytes on this leg, that uplink included.
  void carry_on(const Payer& payer, const wire::CellularDatagram& uplink, uint64_t up, Instant now);
  void note_session_ended(uint32_t id);

  // `counter` is that of the datagram which brought it, and `held` the credential of its session.
  void submit_report(const Payer& payer, const wire::Credential& held, uint32_t counter,
                     const wire::UsageReport& report, const Receipt& receipt, Instant now,
                     std::span<const LedgerEntry> deposited = {});
  void submit_attach(uint32_t session, std::span<const LedgerEntry> entries, Instant now);
  std::optional<Receipt> on_saved(uint64_t ticket);

  void hurry(Instant now);  // hands every total over, and from now on each downlink as it is counted
  void tick(Instant now);
  Instant next_wakeup() const;

  void note_peers_time(SiteId site, WallTime time, Instant now);
  WallTime agreed_time(Instant now) const;  // as a car last reported it, or else by our own clock
  // How far our clock is ahead of that. It is zero once ours has been stepped, since the others may have
  // been.
  std::chrono::seconds clock_error(Instant now) const;

 private:
  struct Key {
    CarId car{};
    StreamId stream{};  // on the day of its bytes
    uint64_t handshake = 0;

    friend bool operator==(const Key&, const Key&) = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.car, key.stream, key.handshake);
    }
  };

  struct Account {
    uint32_t session = 0;
    uint64_t up = 0;
    uint64_t down = 0;
    Instant last_counted;
    uint64_t up_handed_over = 0;
    uint64_t down_handed_over = 0;
    uint64_t down_shared = 0;  // with the other workers, while the ledger lagged
    WriterId run{};
    const std::atomic<bool>* car_has_restarted = nullptr;
    uint32_t reported_until = 0;  // the counter of the first uplink that no report has covered
    uint64_t cars_up = 0;         // the least that the car has counted on this leg
    uint64_t cars_up_safe = 0;    // and the most that was saved or handed over
  };
  // What a car has reported of one stream and day here, through whichever sessions.
  struct Reported {
    uint64_t handshake = 0;  // of the last of those, with whose account this is forgotten
    Instant submitted = kLongAgo;
    Video video;
    std::map<SiteId, Video>
        elsewhere;  // its frames go under the site that repairs them, which may be another
  };
  struct Ticket {
    Instant issued;
    std::optional<Receipt> receipt;
    Key account;
    uint64_t cars_up = 0;
  };

  static Key key_of(const Payer& payer, StreamId stream_on_day) {
    return {payer.car, stream_on_day, payer.handshake};
  }
  Account& count(const Payer& payer, StreamId stream_on_day, uint64_t up, uint64_t down, Instant now);
  bool may_grow(const Key& key, const Account& account, Instant now) const;
  void count_video(Video& known, const Video& reported);
  void follow_video(Reported& reported, std::span<const wire::ReportEntry> entries);
  void confirm(WallTime time, Instant now);
  void note_clock_check(CarId car, const wire::ClockCheck& check, Instant now);
  bool hand_over(const Key& key, Account& account, Instant now);  // false if our own counts had not grown
  void share_if_unsaved(const Key& key, Account& account, Instant now);
  void review(Key key, Instant now);
  Instant round_due() const;

  Context& context_;
  SiteId last_peer_ = kNoSite;
  RecentTime last_peers_time_;
  PrefetchMap<Key, Account> accounts_;
  absl::flat_hash_map<uint32_t, absl::InlinedVector<StreamId, 2>> opened_;  // each session's last accounts
  PrefetchMap<std::pair<CarId, StreamId>, Reported> reported_;
  std::deque<std::pair<Instant, Key>> rounds_;  // every account once, by when it was last looked at
  std::deque<Ticket> tickets_;
  uint64_t ticket_first_ = 1;
  bool hurried_ = false;
  Instant spare_from_ = kLongAgo;  // until then, only entries that have waited their longest are submitted
};

}  // namespace sidelink::relay
