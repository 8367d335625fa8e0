// One relay's protocol, with no sockets, threads, clock or disk. It knows the ledger only as something that
// saves entries and has messages of its own to carry. Its driver feeds it a batch of datagrams, calls
// tick(), then empties output().
#pragma once

#include <memory>

#include "base/counters.h"
#include "base/random.h"
#include "relay/config.h"
#include "relay/door.h"
#include "relay/twin_detector.h"

namespace sidelink::relay {

enum class Counter;  // in counter.h, which only the files that name one should include

class Relay {
 public:
  // `entropy` must outlive the relay.
  Relay(Config config, Entropy& entropy, WallTime wall, Instant now);
  ~Relay();

  void set_wall_time(WallTime wall);                                          // about once a second
  void set_city(const std::shared_ptr<const wire::City>& city, Instant now);  // ends revoked sessions at once
  void set_trust(const wire::Trust& trust);  // the same, for its records alone
  void set_credentials(std::shared_ptr<const wire::CredentialList> credentials);
  void set_slips(std::shared_ptr<const wire::Slips> slips);
  void set_spending(std::shared_ptr<const Spending> spending);
  void set_identity(const wire::Identity& identity);  // ends the sessions of a key that it no longer has

  // Only for speed: these are about to be fed to it.
  void expect(std::span<const ByteView> datagrams);

  // From a car or another relay. `arrived` is when it reached the machine, which may be well before `now`.
  // A driver that cannot be sure of that gives the latest that it can be, and how much earlier it may have
  // been.
  void on_datagram(const Address& from, ByteView datagram, Instant arrived, Instant now, Duration doubt = {});

  // Does a bounded amount of work. Due after each batch of calls, and once next_wakeup() has passed.
  void tick(Instant now);
  Instant next_wakeup() const;

  // A driver that can fall behind calls this after each turn. The relay then sheds what
  // it has no time for. The driver may save it the reading of those, by dropping what the rule does not
  // admit.
  void note_turn(const Door::Turn& turn, Instant now);
  const DoorRule& door_rule() const;

  Output& output();
  void clear_sends();  // as output().sends.clear(), but their buffers are used again

  // For each datagram from output() that has a charge, once it has left the machine. Only then is it counted.
  void note_left(const Charge& charge, Instant now);

  void follow_ledger(LedgerLags lags);

  // Both may add to output().sends at once; neither needs a tick after it.
  void on_ledger_saved(uint64_t ticket, Instant now);
  void send_ledger(SiteId to, ByteView message, Instant now);  // may be lost or overtaken, never repeated
  bool reaches(SiteId peer, Instant now) const;                // both ways, lately
  Instant last_knock() const;                                  // see Backhaul
  // If so, a car that knows a later city than this relay gets no acknowledgement, and keeps its totals.
  void set_ledger_may_be_outdated(bool may);
  void set_ledger_full(bool full);  // new sessions are then refused

  // Tells cars to go elsewhere, and serves them until they have.
  void drain(Instant now);
  bool drained(Instant now) const;
  // From now on it neither hears cars nor sends to them. All that it has counted goes to output(), and so
  // does each later note_left().
  void end_intake(Instant now);

  void note_peers_time(SiteId site, WallTime time, Instant now);
  WallTime agreed_time(Instant now) const;  // as its cars have reported it, or else by its own clock
  std::chrono::seconds clock_error(Instant now) const;  // how far its own is known to be ahead
  CarId car_with_wrong_clock() const;                   // the last one counted
  WriterId incarnation() const;
  const std::shared_ptr<Commons>& commons() const;
  std::vector<Twins> twins(Instant now) const;         // other sites of which it hears two processes
  std::vector<uint32_t> car_twins(Instant now) const;  // keys that two cars are using
  Load load(Instant now) const;
  // A worker's part of that. It appends its cars in place of counting them, since other workers serve them
  // too.
  Load load(Instant now, std::vector<CarId>& cars) const;
  // Who has spoken an older version of the wire since the last call; of a crowd, only the first few.
  std::vector<Address> take_old_version_senders();
  // The names of the undated attaches that it has answered since the last call, for Config::undated_answered.
  std::vector<uint64_t> take_undated_answered();
  const Counters<Counter>& counters() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

size_t count_different(std::vector<CarId> cars);

}  // namespace sidelink::relay
