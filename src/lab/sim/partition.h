// How the simulator's partitions talk. Time moves in windows no longer than the quickest hop, so nothing sent
// during a window is due in it, and partitions can run it in any order, or at once, with the same result.
#pragma once

#include <atomic>
#include <mutex>
#include <variant>

#include "base/address.h"
#include "lab/world/agenda.h"
#include "lab/world/interfaces.h"

namespace sidelink::lab::sim {

struct AtRelay {
  Address from;
  Bytes bytes;
};

// On its way down, at the cell's queue.
struct AtCell {
  CellDatagram datagram;
};

struct AtConvoy {
  CellDatagram datagram;
  RunTime entered;  // as for EmulatedConvoy::downlink
};

using Letter = std::variant<Uplink, AtRelay, AtCell, AtConvoy>;

// A part of the world that one thread at a time runs.
class Partition {
 public:
  explicit Partition(uint32_t number) : rank_(uint64_t{number} << 44) {}
  virtual ~Partition() = default;

  // Does everything that is due before `end`.
  void run_until(RunTime end);

 protected:
  void post(Partition& to, RunTime due, Letter letter);

  // `letters` holds all that is due before `end`, and some that is not.
  virtual void run(Agenda<Letter>& letters, RunTime end) = 0;

 private:
  struct Posted {
    RunTime due;
    uint64_t rank;
    Letter letter;
  };

  uint64_t rank_;  // this partition's number, then how many letters it has sent
  RunTime window_end_{};
  Agenda<Letter> letters_;
  std::vector<Posted> taken_;
  alignas(64) std::mutex inbox_mutex_;
  std::vector<Posted> inbox_;
  std::atomic<bool> has_mail_ = false;  // most windows bring none, and so need no lock
};

// Addresses that say whose they are.
Address address_of(SiteId site);
Address address_of(CarId car, uint32_t address);
CarId car_in(const Address& address);
uint32_t address_number_in(const Address& address);

}  // namespace sidelink::lab::sim
