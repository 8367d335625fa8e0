#include "relay/known_cars.h"

namespace sidelink::relay {

std::optional<KnownCars::Proof> KnownCars::check(const wire::Attach& attach, ByteView datagram) {
  if (!attach.credential) {
    std::optional<Car> known = find(attach.car);
    return known ? check(*known, datagram) : std::nullopt;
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
  const wire::Identity& ours = config_.identity;
  for (const auto& keys : {std::optional(ours.exchange_keys()), ours.previous_exchange}) {
    const auto secret = keys ? wire::PairSecret::agree(*keys, car.credential.exchange_key) : std::nullopt;
    if (secret) car.secrets.push_back({*secret, keys->public_key});
  }
}

std::optional<KnownCar> KnownCars::look_up(CarId id) const {
  std::optional<Car> car = cars_.find(id);
  if (car && car->identity_number != config_.identity_number) car->secrets.clear();
  return car;
}

bool KnownCars::still_valid(const wire::Credential& credential) const {
  return config_.city->trust.still_valid(credential, wall_);
}

std::optional<KnownCar> KnownCars::find(CarId id) {
  std::optional<Car> car = look_up(id);
  if (!car || !car->met || !still_valid(car->credential)) return {};
  if (!car->secrets.empty()) return car;
  work_out_secrets(*car);
  keep(*car);
  return car;
}

bool KnownCars::is_ready(const wire::Credential& credential) const {
  const std::optional<Car> known = look_up(CarId{credential.id});
  return known && known->credential == credential && !known->secrets.empty() && still_valid(credential);
}

decltype(KnownCar::secrets) KnownCars::ready_secrets(CarId id) const {
  const std::optional<Car> known = look_up(id);
  if (!known || !still_valid(known->credential)) return {};
  return known->secrets;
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
  const std::optional<Car> known = look_up(id);
  return known && known->secrets.empty();
}

// The record of a car that has shown this credential, unless that is no good. A renewal keeps the secrets.
std::optional<KnownCar> KnownCars::checked(const wire::Credential& credential) const {
  const std::optional<Car> known = look_up(CarId{credential.id});
  if (!(known && known->credential == credential && still_valid(credential)) && !accepts(credential))
    return {};
  Car car{.credential = credential, .met = true};
  if (known && known->credential.exchange_key == credential.exchange_key) car.secrets = known->secrets;
  return car;
}

void KnownCars::introduce(const wire::Credential& credential) {
  if (std::optional<Car> car = checked(credential)) keep(std::move(*car));
}

// A car that has been met keeps the credential that it showed. Trust remembers that this one is good.
bool KnownCars::work_ahead(CarId id, const std::optional<wire::Credential>& credential) {
  const bool met = find(id).has_value();
  std::optional<Car> car = credential ? checked(*credential) : std::nullopt;
  if (!car || met) return car || !credential;
  car->met = false;
  work_out_secrets(*car);
  keep(std::move(*car));
  return true;
}

bool KnownCars::has_room_for(CarId id) const { return cars_.size() < size_max() || cars_.find(id); }

bool KnownCars::accepts(const wire::Credential& credential) const {
  return credential.role == wire::Role::kCar && config_.city->trust.accepts(credential, wall_);
}

void KnownCars::keep(Car car) {
  const CarId id{car.credential.id};
  car.identity_number = config_.identity_number;
  bool is_news = false;
  cars_.change(id, [&](auto& part) {
    const auto known = part.find(id);
    if (known != part.end() && known->second.met && !car.met && still_valid(known->second.credential)) return;
    if (known == part.end() && !part.empty() && cars_.size() >= size_max()) part.erase(part.begin());
    is_news = !car.secrets.empty() &&
              (known == part.end() || known->second.credential != car.credential ||
               known->second.secrets.empty() || known->second.identity_number != car.identity_number);
    part[id] = std::move(car);
  });
  if (!is_news) return;
  config_.commons->newly_checked.use([&](auto& cars) {
    if (cars && cars->size() < size_max()) cars->push_back(id);
  });
}

}  // namespace sidelink::relay
