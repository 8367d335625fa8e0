// The relay's side of the ledger: its own running totals, the date that they are filed under, and which cars'
// reports wait to be saved. Each total is handed over once; getting it saved is the ledger's business.
//
// An account is one session's, stream's and day's, and its writer is the name of the session's handshake. The
// car knows that name, so it can enter what it was told of an account if this relay dies before saving it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/prefetch.h"
#include "relay/clock_vote.h"
#include "relay/context.h"

namespace sidelink::relay {

// Whether a car that was given that time may name that day. It cannot move its bytes any further than this.
constexpr bool may_name(Day day, WallTime told) {
  return std::chrono::abs(day - day_of(told)) <= std::chrono::days{1};
}

class Accounts {
 public:
  // Whom to tell once a car's report is saved.
  struct Receipt {
    uint32_t session = 0;
    wire::ReportNumber report = 0;
    StreamId stream{};
    std::optional<uint16_t> closing_echo;  // the heartbeat whose reply is waiting for this
    Instant arrived;
  };

  // A session.
  struct Payer {
    CarId car{};
    uint32_t id = 0;
    uint64_t handshake = 0;  // its name, which is the same for every replay
  };

  explicit Accounts(Context& context) : context_(context), today_(day_of(context.wall)) {}

  // A datagram is filed under the day that it names, and what is sent must name today(). Sizes are those of
  // UDP payloads.
  Day today() const { return today_; }
  void count_sent(const Payer& payer, StreamId stream, size_t datagram_bytes, Instant now);
  void count_received(const Payer& payer, StreamId stream_on_day, size_t datagram_bytes, Instant now);
  void take_back(const Payer& payer, StreamId stream_on_day, size_t datagram_bytes);  // counted, but not sent
  uint64_t down_count(const Payer& payer, StreamId stream) const;  // today's, without what is still queued
  void prefetch(const Payer& payer, StreamId stream) const {
    prefetch_entry(accounts_, key_of(payer, stream, today_));
  }

  // These three are called in this order for each handshake that is answered, and the answer carries time()
  // and names its day.
  struct HandshakeBytes {
    size_t up = 0;
    size_t down = 0;
  };
  void note_car_clocks(CarId car, const wire::CarClocks& clocks, Instant now);
  WallTime time() const { return answering_->time; }
  void count_handshake(const Payer& payer, StreamId stream_on_day, HandshakeBytes bytes, Instant now);
  void note_handshake_proved(const Payer& payer, Instant now);  // a fresh datagram has come under its keys
  void note_session_ended(uint32_t id);

  // `writer` is the car's present run.
  void submit_report(const Payer& payer, WriterId writer, const wire::UsageReport& report,
                     const Receipt& receipt, Instant now);
  std::optional<Receipt> on_saved(uint64_t ticket);

  void tick(Instant now);
  Instant next_wakeup() const;
  size_t unsaved_count() const;  // totals that are yet to be handed over

  WallTime agreed_time(Instant now) const { return vote_.result(context_.wall, now); }
  CarId car_with_wrong_clock() const { return car_with_wrong_clock_; }  // the last one counted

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
    // Of `down`, what was queued in the batch with that number. The driver may yet drop it, and the ledger
    // never takes a total back.
    uint64_t down_queued = 0;
    uint64_t queued_batch = 0;
    uint64_t handed_over = 0;  // up + down, in the last entry
  };
  // What a car has reported of one stream and day here, through whichever sessions.
  struct Reported {
    uint64_t handshake = 0;  // of the last of those, with whose account this is forgotten
    Instant submitted = kLongAgo;
    Video video;
  };
  struct Handshake {
    ClockVote::Ballot ballot;
    WallTime time;  // as given in its answer
    // An attach may be a replay of one that was billed, so its own bytes wait for the proof. Without one, the
    // car's count has them.
    StreamId attach_stream{};
    uint64_t attach_bytes = 0;
  };
  struct Ticket {
    Instant issued;
    std::optional<Receipt> receipt;
  };

  static Key key_of(const Payer& payer, StreamId stream, Day day) {
    return {payer.car, on_day(stream, day), payer.handshake};
  }
  void count(const Payer& payer, StreamId stream_on_day, uint64_t up, uint64_t down, Instant now);
  uint64_t down_sent(const Account& account) const;
  bool may_grow(const Key& key, const Account& account, Instant now) const;
  void count_video(Video& known, const Video& reported);
  void follow_clocks(Instant now);
  void hand_over(Key key, Instant now);
  Instant round_due() const;

  Context& context_;
  ClockVote vote_;
  Day today_;
  CarId car_with_wrong_clock_{};
  Instant date_due_ = kLongAgo;
  std::optional<Handshake> answering_;
  absl::flat_hash_map<uint32_t, Handshake> unproved_;
  absl::flat_hash_map<Key, Account> accounts_;
  absl::flat_hash_map<uint32_t, absl::InlinedVector<StreamId, 2>> opened_;  // each session's last accounts
  absl::flat_hash_map<std::pair<CarId, StreamId>, Reported> reported_;
  std::deque<std::pair<Instant, Key>> rounds_;  // every account once, by when it was last looked at
  std::deque<Ticket> tickets_;
  uint64_t ticket_first_ = 1;
  uint64_t batch_ = 0;
  Instant spare_from_ = kLongAgo;  // until then, only entries that have waited their longest are submitted
};

}  // namespace sidelink::relay
