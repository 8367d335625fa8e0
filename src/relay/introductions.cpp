#include "relay/introductions.h"

namespace sidelink::relay {
namespace {

constexpr Duration kRepeatEvery = 5s;

}  // namespace

void keep_introduced(Session& seat, const wire::Probe& probe, Context& context, Instant now) {
  const bool moved = probe.trying && std::exchange(seat.home, probe.trying->home) != probe.trying->home;
  if (!moved && now - seat.introduced_at < kRepeatEvery) return;
  seat.introduced_at = now;
  const auto& list = context.config.credentials;
  const wire::Listed* listed = list ? list->find(wire::Role::kCar, raw(seat.car)) : nullptr;
  if (listed == nullptr || listed->credential.exchange_key != seat.credential.exchange_key)
    context.introductions.emplace_back(seat.home, seat.credential);
}

void send_introductions(Context& context, Backhaul& backhaul, Instant now) {
  if (context.config.worker && context.introductions.empty()) return;
  const auto due = context.commons.introductions.use([&](auto& all) {
    if (all.size() < context.config.cars_max)
      std::ranges::copy(context.introductions, std::back_inserter(all));
    context.introductions.clear();
    return context.config.worker ? context.introductions : std::exchange(all, {});
  });
  std::map<SiteId, std::vector<wire::Credential>> by_reader;
  for (const auto& [home, credential] : due) {
    const wire::Site* site = context.config.city->find(home);
    if (site == nullptr) continue;
    by_reader[home].push_back(credential);
    for (const SiteId neighbour : site->neighbours) by_reader[neighbour].push_back(credential);
  }
  for (const auto& [reader, credentials] : by_reader) backhaul.introduce(reader, credentials, now);
}

}  // namespace sidelink::relay
