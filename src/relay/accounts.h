// The relay's side of the ledger: its own running totals, the date that they are filed under, and which cars'
// reports wait to be saved. Each total is handed over once; getting it saved is the ledger's business.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/prefetch.h"
#include "relay/clock_vote.h"
#include "relay/context.h"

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
  };

  explicit Accounts(Context& context) : context_(context), today_(day_of(context.wall)) {}

  // Sizes are those of UDP payloads. Whatever is sent carries the mark that day_mark() gives at that moment.
  wire::DayMark day_mark() const { return wire::mark_of(today_); }
  void count_sent(CarId car, StreamId stream, size_t datagram_bytes, Instant now);
  void count_received(CarId car, StreamId stream, size_t datagram_bytes, wire::DayMark day, Instant now);
  void take_back(CarId car, StreamId stream, size_t datagram_bytes);  // it was counted, but not sent
  void prefetch(CarId car, StreamId stream) const {
    prefetch_entry(accounts_, Key{car, on_day(stream, today_)});
  }

  // These three are called in this order for each handshake that is answered, and the answer carries time().
  // `name` is the same for every replay of it.
  struct HandshakeBytes {
    size_t up = 0;
    size_t down = 0;
  };
  void note_car_clocks(CarId car, const wire::CarClocks& clocks, Instant now);
  WallTime time() const { return answering_->time; }
  void count_handshake(uint64_t name, CarId car, StreamId stream, HandshakeBytes bytes, wire::DayMark day,
                       Instant now);
  void note_handshake_proved(uint64_t name, Instant now);  // a fresh datagram has come under its keys

  // `writer` is the car's present run.
  void submit_report(CarId car, WriterId writer, const wire::UsageReport& report, const Receipt& receipt,
                     Instant now);
  std::optional<Receipt> on_saved(uint64_t ticket);

  void tick(Instant now);
  Instant next_wakeup() const;
  size_t unsaved_count() const;  // totals that are yet to be handed over

  WallTime agreed_time(Instant now) const { return vote_.result(context_.wall, now); }
  CarId car_with_wrong_clock() const { return car_with_wrong_clock_; }  // the last one counted

 private:
  struct Key {
    CarId car{};
    StreamId stream{};       // on the day of its bytes
    uint64_t handshake = 0;  // the name of one that is not proved, and so is counted apart

    friend bool operator==(const Key&, const Key&) = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.car, key.stream, key.handshake);
    }
  };

  struct Account {
    // Each account has a writer of its own, so that it can be forgotten and begun again from zero without
    // hiding the first.
    WriterId writer{};
    uint64_t up = 0;
    uint64_t down = 0;
    Instant last_counted;
    // Of `down`, what was queued since the tick with that number. The driver may yet drop it, and the ledger
    // never takes a total back, so it is left out of that tick's entry.
    uint64_t down_queued = 0;
    uint64_t queued_tick = 0;
    uint64_t handed_over = 0;  // up + down, in the last entry
    Instant report_submitted = kLongAgo;
    Video video_reported;
  };
  struct Handshake {
    ClockVote::Ballot ballot;
    WallTime time;  // as given in its answer
    Key key;
    // An attach may be a replay of one that was billed, so its own bytes wait for the proof. Without one, the
    // car's count has them.
    Key attach_key;
    uint64_t attach_bytes = 0;
  };
  struct Ticket {
    Instant issued;
    std::optional<Receipt> receipt;
  };

  Account& count(const Key& key, uint64_t up, uint64_t down, Instant now);
  void join_to_stream(const Key& handshake);
  void count_video(Account& account, const Video& reported);
  void follow_clocks(Instant now);
  void hand_over(Key key, Instant now);
  Instant round_due() const;

  Context& context_;
  ClockVote vote_;
  Day today_;
  CarId car_with_wrong_clock_{};
  Instant date_due_ = kLongAgo;
  std::optional<Handshake> answering_;
  absl::flat_hash_map<uint64_t, Handshake> unproved_;
  absl::flat_hash_map<Key, Account> accounts_;
  std::deque<std::pair<Instant, Key>> rounds_;  // every account once, by when it was last looked at
  std::deque<Ticket> tickets_;
  uint64_t ticket_first_ = 1;
  uint64_t ticks_ = 0;
  Instant spare_from_ = kLongAgo;  // until then, only entries that have waited their longest are submitted
};

}  // namespace sidelink::relay
