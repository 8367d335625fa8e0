#include "car/sides/dealings.h"

namespace sidelink::car {
namespace {

using Members = std::vector<wire::Concerns::Member>;

constexpr size_t kRelaysMax = 12;

void add(Members& members, const wire::Credential& held) {
  members.push_back({held.role, held.id, held.serial});
}

// A stolen relay will not tell of itself, so the car asks about it while it is still a neighbour.
void add_relays(Members& members, const wire::City& city, const RelayLink& link) {
  std::vector<SiteId> sites = link.candidates({});
  if (sites.size() > kRelaysMax) {
    std::stable_partition(sites.begin() + 1, sites.end(),
                          [&](SiteId site) { return link.sessions().has_met(site); });
    sites.resize(kRelaysMax);
  }
  for (const SiteId site : sites)
    members.push_back({wire::Role::kRelay, raw(site), city.find(site)->key_serial});
}

}  // namespace

void review_dealings(Context& context, const std::optional<Sender>& sender, const std::list<Watch>& watches,
                     const OfferBoard& offers, const RelayLink& link, Instant now) {
  Members members;
  add(members, context.config.identity.credential);
  if (context.slips.signer()) add(members, *context.slips.signer());
  if (sender) {
    for (const Watcher& watcher : sender->audience().watchers()) add(members, watcher.credential);
  }
  for (const Watch& watch : watches) {
    if (watch.receiver() != nullptr) add(members, watch.credential());
  }
  add_relays(members, *context.config.city, link);
  if (sender) {
    for (const wire::Credential& holder : sender->audience().key_holders()) add(members, holder);
  }
  // A sender that has repairs off, or no service, asks no relay, so its receivers ask for it. Those of a thin
  // stream cannot tell whether it has service.
  for (const Watch& watch : watches) {
    const PathState state = watch.receiver() ? watch.receiver()->path().status(now).state : PathState::kIdle;
    if (state >= PathState::kWaiting)
      std::ranges::copy(offers.exchange().cars_named_by(watch.sender()), std::back_inserter(members));
  }
  const auto is_new = [&](const auto& each) { return std::ranges::count(context.dealings, each) == 0; };
  if (std::ranges::any_of(members, is_new)) ++context.dealings_version;
  context.dealings = std::move(members);
}

}  // namespace sidelink::car
