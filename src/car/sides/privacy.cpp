#include "car/sides/privacy.h"

#include "car/sides/parts.h"

namespace sidelink::car {

// A credential whose grant does not open leaves the car with the keys that it had.
wire::Veil* Privacy::current_veil() {
  const wire::Identity& identity = context.config.identity;
  if (veil_from != identity.credential.signature) {
    veil_from = identity.credential.signature;
    if (std::optional<wire::RadioKeys> keys = wire::RadioKeys::of_car(identity, context.trust))
      veil.emplace(std::move(*keys));
  }
  return veil ? &*veil : nullptr;
}

void PrivacySide::veil_output() {
  Context& context = parts_.context;
  wire::Veil* veil = parts_.privacy.current_veil();
  if (veil == nullptr) return context.output.direct.clear();
  const uint8_t chain = veil->keys().in_use(context.config.identity.credential, context.trust);
  for (Bytes& datagram : context.output.direct) veil->put_on(datagram, chain, context.wall);
}

ByteView PrivacySide::unveiled(ByteView datagram) {
  Bytes& lifted = parts_.privacy.lifted;
  lifted.assign(datagram.begin(), datagram.end());
  wire::Veil* veil = parts_.privacy.current_veil();
  if (veil == nullptr) return lifted;
  veil->lift(lifted);
  const std::optional<uint8_t> chain = wire::Veil::chain_of_offer(datagram);
  if (chain && chain != veil->keys().newest && !wire::parse_offer(lifted))
    parts_.context.counters.add(Counter::kOffersUnderOtherKeys);
  return lifted;
}

bool PrivacySide::review_guise(Instant now) {
  Privacy& privacy = parts_.privacy;
  const std::optional<Sender>& sender = parts_.outbound.sender;
  const auto is_engaged = [](const Watch& watch) { return watch.state() != WatchState::kWaiting; };
  const bool in_stream = (sender && (sender->begun() || sender->watched())) ||
                         std::ranges::any_of(parts_.inbound.watches, is_engaged);
  const Instant before = std::exchange(privacy.reviewed_at, now);
  if (before == kNever || (in_stream && now - before < kGuiseLasts)) privacy.guise_held_at = now;
  if (now - privacy.guise_held_at < kGuiseLasts) return false;

  privacy.guise_held_at = now;
  parts_.leave_streams(now);
  parts_.outbound.renumbers = true;
  parts_.context.output.direct.clear();  // Farewells after a sleep would name the last drive's streams.
  return true;
}

}  // namespace sidelink::car
