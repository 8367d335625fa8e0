#include "relay/known_cars.h"

namespace sidelink::relay {

std::optional<KnownCars::Proof> KnownCars::check(const wire::Attach& attach, ByteView datagram) {
  if (!attach.credential) {
    Car* known = find_met(attach.car);
    return known == nullptr ? std::nullopt : check(*known, datagram);
  }
  std::optional<Car> car =
      attach.credential->id == raw(attach.car) ? checked(*attach.credential) : std::nullopt;
  const std::optional<Proof> proof = car ? check(*car, datagram) : std::nullopt;
  if (proof) keep(std::move(*car));
  return proof;
}

std::optional<KnownCars::Proof> KnownCars::check(Car& car, ByteView datagram) const {
  work_out_secrets(car);
  for (const Secret& secret : car.secrets) {
    if (secret.shared.sealed_attach(datagram)) return Proof{car.credential, secret};
  }
  return {};
}

void KnownCars::work_out_secrets(Car& car) const {
  if (!car.secrets.empty()) return;
  const wire::Identity& ours = context_.config.identity;
  for (const auto& keys : {std::optional(ours.exchange_keys()), ours.previous_exchange}) {
    const auto secret = keys ? wire::PairSecret::agree(*keys, car.credential.exchange_key) : std::nullopt;
    if (secret) car.secrets.push_back({*secret, keys->public_key});
  }
}

KnownCars::Car* KnownCars::find_met(CarId id) {
  const auto known = cars_.find(id);
  const bool good = known != cars_.end() && known->second.met &&
                    context_.config.city->trust.still_valid(known->second.credential, context_.wall);
  return good ? &known->second : nullptr;
}

const KnownCars::Car* KnownCars::find(CarId id) {
  Car* car = find_met(id);
  if (car != nullptr) work_out_secrets(*car);
  return car;
}

bool KnownCars::is_ready(const wire::Credential& credential) const {
  const auto known = cars_.find(CarId{credential.id});
  return known != cars_.end() && known->second.credential == credential && !known->second.secrets.empty() &&
         context_.config.city->trust.still_valid(credential, context_.wall);
}

std::span<const KnownCars::Secret> KnownCars::ready_secrets(CarId id) const {
  const auto known = cars_.find(id);
  if (known == cars_.end() ||
      !context_.config.city->trust.still_valid(known->second.credential, context_.wall))
    return {};
  return known->second.secrets;
}

bool KnownCars::sealed_by_known_keys(const wire::Attach& attach, ByteView datagram) const {
  return std::ranges::any_of(ready_secrets(attach.car),
                             [&](const Secret& secret) { return secret.shared.sealed_attach(datagram); });
}

bool KnownCars::sealed_by_known_keys(const wire::CellularDatagram& probe, const wire::Origin& origin,
                                     ByteView datagram) const {
  return std::ranges::any_of(ready_secrets(probe.car), [&](const Secret& secret) {
    return wire::Sealer(secret.shared.probe_key({probe.stream, origin.sender, origin.writer}))
        .open(datagram, datagram.size() - wire::kTagBytes, probe.counter, nullptr);
  });
}

bool KnownCars::lacks_secrets(CarId id) const {
  const auto known = cars_.find(id);
  return known != cars_.end() && known->second.secrets.empty();
}

// The record of a car that has shown this credential, unless that is no good. A renewal keeps the secrets.
std::optional<KnownCars::Car> KnownCars::checked(const wire::Credential& credential) const {
  const auto known = cars_.find(CarId{credential.id});
  const bool same = known != cars_.end() && known->second.credential == credential;
  if (!(same && context_.config.city->trust.still_valid(credential, context_.wall)) && !accepts(credential))
    return {};
  Car car{.credential = credential, .met = true};
  if (known != cars_.end() && known->second.credential.exchange_key == credential.exchange_key)
    car.secrets = known->second.secrets;
  return car;
}

void KnownCars::introduce(const wire::Credential& credential) {
  if (std::optional<Car> car = checked(credential)) keep(std::move(*car));
}

void KnownCars::prepare(const wire::Credential& listed) {
  const auto known = cars_.find(CarId{listed.id});
  if (known == cars_.end() && cars_.size() >= context_.config.cars_max) return;
  // The list may name cars that have expired, and passing those over is no refusal to be counted.
  if (!context_.config.city->trust.still_valid(listed, context_.wall)) return;
  std::optional<Car> car = checked(listed);
  if (!car) return;
  // A car that has been met keeps the credential that it showed. Trust remembers that the listed one is good.
  if (known != cars_.end() && known->second.met) return work_out_secrets(known->second);
  car->met = false;
  work_out_secrets(*car);
  keep(std::move(*car));
}

void KnownCars::forget_secrets() {
  for (auto& [id, car] : cars_) car.secrets.clear();
}

bool KnownCars::accepts(const wire::Credential& credential) const {
  return credential.role == wire::Role::kCar &&
         context_.config.city->trust.accepts(credential, context_.wall);
}

void KnownCars::keep(Car car) {
  const CarId id{car.credential.id};
  if (cars_.size() >= context_.config.cars_max && !cars_.contains(id)) cars_.erase(cars_.begin());
  cars_[id] = std::move(car);
}

}  // namespace sidelink::relay
