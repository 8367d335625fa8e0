// What belongs to a car or to the whole relay, and not to one stream. The relay's workers share it. Repairs
// and replies only read its atomics: its locks are taken as cars come and go.
#pragma once

#include "relay/answered_attaches.h"
#include "relay/car_runs.h"
#include "relay/cell_gauges.h"
#include "relay/shared_map.h"
#include "relay/unsaved_counts.h"
#include "relay/waiting_room.h"
#include "wire/attach.h"

namespace sidelink::relay {

struct KnownCar {
  struct Secret {
    wire::PairSecret shared;
    wire::PublicKey relay_key{};
  };

  wire::Credential credential;
  absl::InlinedVector<Secret, 1> secrets;  // one for each of the relay's keys, once worked out
  uint32_t identity_number = 0;            // the relay's, for which they were
  bool met = false;
  bool from_disk = false;  // and not checked in this run
};

// A reading of a wall clock that is carried forward for a while.
class RecentTime {
 public:
  void set(WallTime time, Instant now) {
    ahead_ = time.time_since_epoch() - now.time_since_epoch();
    until_ = now + 10min;
  }
  std::optional<WallTime> read(Instant now) const {
    if (now >= until_.load()) return {};
    return WallTime{std::chrono::round<std::chrono::seconds>(now.time_since_epoch() + ahead_.load())};
  }

 private:
  std::atomic<Duration> ahead_{};
  std::atomic<Instant> until_ = kLongAgo;
};

struct Commons {
  explicit Commons(const std::vector<uint64_t>& undated_answered = {}, uint64_t key = 0)
      : answered(AnsweredAttaches(undated_answered)), unproved(WaitingRoom(key)) {}

  RecentTime agreed;            // by the last car that reported one
  RecentTime confirmed;         // a relay's clock that another clock has agreed with
  RecentTime unstepped;         // what that would read, had it not lately jumped ahead
  std::atomic<Day> seconded{};  // the last day that both our clock and an attach named
  // How far our clock was ahead of `agreed` when that was reported.
  std::atomic<std::chrono::seconds> clock_error{};
  std::atomic<CarId> car_with_wrong_clock{};

  SharedMap<KnownCar> known_cars;
  std::atomic<size_t> listed = 0;  // that table has room for so many, beside `cars_max`
  Guarded<std::optional<std::vector<CarId>>> newly_checked;  // if the driver keeps that table on a disk
  SharedMap<int> served;  // how many sessions of each car count toward `cars_max`
  std::atomic<size_t> accounts = 0;
  std::atomic<bool> ledger_may_be_outdated = false;
  std::atomic<bool> ledger_full = false;  // it could not keep the counts of a further session
  CarRuns runs;
  UnsavedCounts unsaved;
  CellGauges cells;
  Guarded<AnsweredAttaches> answered;
  // A try has no credential, so a stranger's is counted once its car is met, listed or introduced.
  Guarded<WaitingRoom> unproved;
  Guarded<std::vector<std::pair<SiteId, wire::Credential>>> introductions;  // from the workers, to be sent
};

}  // namespace sidelink::relay
