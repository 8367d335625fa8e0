// The cars whose credentials this relay has checked, and the secret that it shares with each. They can
// attach, or be invited, with a short datagram, which costs a few hashes. A driver may keep the table for its
// next run.
//
// The same work can be done ahead for the cars in the fleet's list. That only saves time: such a car is still
// a stranger until it has shown its credential, which may be older than the listed one.
#pragma once

#include "relay/context.h"
#include "wire/attach.h"

namespace sidelink::relay {

class KnownCars {
 public:
  using Car = KnownCar;
  using Secret = KnownCar::Secret;
  struct Proof {
    wire::Credential credential;
    Secret secret;
  };

  // The table is in the config's commons, so any thread may have a KnownCars of its own.
  KnownCars(const Config& config, const WallTime& wall) : config_(config), wall_(wall) {}

  // Nothing unless a car of the fleet, known already or by this attach's credential, sealed the datagram.
  std::optional<Proof> check(const wire::Attach& attach, ByteView datagram);

  // With its secrets worked out. Nothing if the car is not known, or no longer valid.
  std::optional<Car> find(CarId id);

  // Whether that credential has been checked, so that letting its car in takes no public-key work.
  bool is_ready(const wire::Credential& credential) const;
  // Whether a known or listed car's keys sealed the attach, whichever credential it shows. It takes only
  // hashes.
  bool sealed_by_known_keys(const wire::Attach& attach, ByteView datagram) const;
  // The same for a receiver's uplink.
  bool sealed_by_known_keys(const wire::CellularDatagram& probe, const wire::Origin& origin,
                            ByteView datagram) const;
  bool has_keys(CarId id) const { return !ready_secrets(id).empty(); }
  bool lacks_secrets(CarId id) const;  // as a known car does after a change of the relay's keys
  // For a car that is listed, or waits. False if the credential is no good.
  bool work_ahead(CarId id, const std::optional<wire::Credential>& credential);
  bool has_room_for(CarId id) const;

  void introduce(const wire::Credential& credential);

 private:
  std::optional<Car> look_up(CarId id) const;
  size_t size_max() const { return config_.cars_max + config_.commons->listed; }
  bool still_valid(const wire::Credential& credential) const;
  decltype(Car::secrets) ready_secrets(CarId id) const;
  std::optional<Car> checked(const wire::Credential& credential) const;
  bool accepts(const wire::Credential& credential) const;
  std::optional<Proof> check(Car& car, ByteView datagram) const;
  void work_out_secrets(Car& car) const;
  void keep(Car car);

  const Config& config_;
  const WallTime& wall_;
  SharedMap<Car>& cars_ = config_.commons->known_cars;
};

}  // namespace sidelink::relay
