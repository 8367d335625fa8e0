// The relay's side of the ledger: its own running totals, and which submissions still wait to be saved.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/prefetch.h"
#include "relay/context.h"
#include "wire/usage.h"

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

  explicit Accounts(Context& context) : context_(context) {}

  // Sizes are those of UDP payloads. Whatever is sent carries the mark that day_mark() gives at that moment.
  wire::DayMark day_mark() const { return wire::DayMark::kUndated; }
  void count_sent(CarId car, StreamId stream, size_t datagram_bytes, Instant now);
  void count_received(CarId car, StreamId stream, size_t datagram_bytes, wire::DayMark day, Instant now);
  void take_back(CarId car, StreamId stream, size_t datagram_bytes);  // it was counted, but not sent
  void prefetch(CarId car, StreamId stream) const { prefetch_entry(accounts_, Key{car, stream}); }

  // A handshake brings the car's clocks, and its answer carries time(). `name` is the same for every replay
  // of a handshake, which is billed only once. One is proved when a fresh datagram comes under its keys.
  struct HandshakeBytes {
    size_t up = 0;
    size_t down = 0;
  };
  void note_car_clocks(CarId /*car*/, const wire::CarClocks& /*clocks*/, Instant /*now*/) {}
  WallTime time() const { return context_.wall; }
  void count_handshake(uint64_t name, CarId car, StreamId stream, HandshakeBytes bytes, wire::DayMark day,
                       Instant now);
  void note_handshake_proved(uint64_t /*name*/) {}

  // What another relay's own clock read just now.
  void note_relay_clock(SiteId /*site*/, WallTime /*reading*/, Instant /*now*/) {}

  // `writer` is the car's present run.
  void submit_report(CarId car, WriterId writer, const wire::UsageReport& report, const Receipt& receipt,
                     Instant now);
  std::optional<Receipt> on_saved(uint64_t ticket);

  void tick(Instant now);
  Instant next_wakeup() const;
  size_t unsaved_count() const;

 private:
  struct Key {
    CarId car{};
    StreamId stream{};
    uint64_t handshake = 0;

    friend bool operator==(const Key&, const Key&) = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.car, key.stream, key.handshake);
    }
  };

  struct Account {
    // Its own, so that an account can be forgotten and begun again from zero without hiding the first.
    WriterId writer{};
    uint64_t up = 0;
    uint64_t down = 0;
    uint64_t saved = 0;  // up + down, as last acknowledged
    Instant last_counted;
    // Of `down`, what was queued since the tick with that number. The driver may yet drop it, and the ledger
    // never takes a total back, so it is left out of that tick's entry.
    uint64_t down_queued = 0;
    uint64_t queued_tick = 0;
  };
  struct Ticket {
    Instant issued;
    std::optional<Receipt> receipt;  // none: the relay's own entry
    Key key;
    WriterId writer{};
    uint64_t total = 0;
  };

  void count(const Key& key, uint64_t up, uint64_t down, Instant now);
  bool submit(std::vector<LedgerEntry> entries, const Ticket& ticket);
  Instant round_due() const;

  Context& context_;
  absl::flat_hash_map<Key, Account> accounts_;
  std::deque<std::pair<Instant, Key>> rounds_;  // every account once, by when it was last looked at
  std::deque<Ticket> tickets_;
  uint64_t ticket_first_ = 1;
  uint64_t ticks_ = 0;
  Instant spare_from_ = kLongAgo;  // until then, only entries that have waited their longest are submitted
};

}  // namespace sidelink::relay
