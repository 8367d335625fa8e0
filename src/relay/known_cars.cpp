#include "relay/known_cars.h"

namespace sidelink::relay {

std::optional<KnownCars::Proof> KnownCars::check(const wire::Attach& attach, ByteView datagram) {
  const auto known = cars_.find(attach.car);
  if (known != cars_.end() && (!attach.credential || *attach.credential == known->second.credential)) {
    if (!context_.config.city->trust.still_valid(known->second.credential, context_.wall)) return {};
    return check(known->second, datagram);
  }
  if (!attach.credential || attach.credential->id != raw(attach.car) || !accepts(*attach.credential))
    return {};
  Car car{*attach.credential};
  const std::optional<Proof> proof = check(car, datagram);
  if (proof) keep(std::move(car));
  return proof;
}

std::optional<KnownCars::Proof> KnownCars::check(Car& car, ByteView datagram) const {
  work_out_secrets(car);
  for (const wire::PairSecret& secret : car.secrets) {
    if (secret.sealed_attach(datagram)) return Proof{car.credential, secret};
  }
  return {};
}

void KnownCars::work_out_secrets(Car& car) const {
  if (!car.secrets.empty()) return;
  const wire::Identity& ours = context_.config.identity;
  for (const auto& keys : {std::optional(ours.exchange_keys()), ours.previous_exchange}) {
    const auto secret = keys ? wire::PairSecret::agree(*keys, car.credential.exchange_key) : std::nullopt;
    if (secret) car.secrets.push_back(*secret);
  }
}

const KnownCars::Car* KnownCars::find(CarId id) {
  const auto known = cars_.find(id);
  if (known == cars_.end() ||
      !context_.config.city->trust.still_valid(known->second.credential, context_.wall))
    return nullptr;
  work_out_secrets(known->second);
  return &known->second;
}

bool KnownCars::knows(const wire::Credential& credential) const {
  const auto known = cars_.find(CarId{credential.id});
  return known != cars_.end() && known->second.credential == credential;
}

void KnownCars::introduce(const wire::Credential& credential) {
  if (!knows(credential) && accepts(credential)) keep({credential});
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
