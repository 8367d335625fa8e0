// The cars whose credentials this relay has checked, and the secret that it shares with each. They can
// attach, or be invited, with a short datagram, which costs a few hashes. Nothing here needs to survive a
// restart.
//
// The same work can be done ahead for the cars in the fleet's list. That only saves time: such a car is still
// a stranger until it has shown its credential, which may be older than the listed one.
#pragma once

#include <absl/container/node_hash_map.h>

#include "relay/context.h"
#include "wire/attach.h"

namespace sidelink::relay {

class KnownCars {
 public:
  struct Secret {
    wire::PairSecret shared;
    wire::PublicKey relay_key{};
  };
  struct Car {
    wire::Credential credential;
    absl::InlinedVector<Secret, 1> secrets;  // one for each of the relay's keys, once worked out
    bool met = false;
  };
  struct Proof {
    wire::Credential credential;
    Secret secret;
  };

  explicit KnownCars(const Context& context) : context_(context) {}

  // Nothing unless a car of the fleet, known already or by this attach's credential, sealed the datagram.
  std::optional<Proof> check(const wire::Attach& attach, ByteView datagram);

  // With its secrets worked out. Null if the car is not known, or no longer valid.
  const Car* find(CarId id);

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
  void prepare(const wire::Credential& listed);

  void introduce(const wire::Credential& credential);
  void forget_secrets();  // the relay's keys have changed

 private:
  std::span<const Secret> ready_secrets(CarId id) const;
  Car* find_met(CarId id);
  std::optional<Car> checked(const wire::Credential& credential) const;
  bool accepts(const wire::Credential& credential) const;
  std::optional<Proof> check(Car& car, ByteView datagram) const;
  void work_out_secrets(Car& car) const;
  void keep(Car car);

  const Context& context_;
  absl::node_hash_map<CarId, Car> cars_;
};

}  // namespace sidelink::relay
