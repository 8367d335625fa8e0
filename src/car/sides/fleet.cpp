#include "car/sides/fleet.h"

#include "car/sides/dealings.h"
#include "car/sides/fleet_settings.h"
#include "car/sides/parts.h"
#include "wire/renewal.h"

namespace sidelink::car {

wire::Settings Membership::settings_in_slips() const {
  return without_pinned(context.slips.settings_of(context.id()).value_or(wire::Settings()), own_policy);
}

// A stop and the limits hold at once.
void Membership::follow_limits() {
  if (std::exchange(slip_changes_limiting, context.slip_changes) == context.slip_changes) return;
  const wire::Settings next = settings_in_slips();
  context.month.follow(next, context.slips.settings_rank());
  if (context.month.wish()) ++context.dealings_version;
  take_limits(next, settings_given);
  take_limits(next, settings);
}

// A stream's cars have agreed on how it is paid for, so the other settings change only between streams.
void Membership::follow_settings(Instant now) {
  follow_limits();
  if (slip_changes_followed == context.slip_changes) return;
  const auto is_live = [&](const Watch& each) {
    const OfferBoard::Entry* offered = parts.offers.find(each.sender());  // a restart may end one unannounced
    return each.receiver() != nullptr && !each.receiver()->ended() &&
           (offered == nullptr || offered->offer.stream == each.receiver()->stream());
  };
  if ((parts.outbound.source && parts.outbound.sender &&
       (parts.outbound.sender->watched() || parts.outbound.sender->awaits_rejoins(now))) ||
      std::ranges::any_of(parts.inbound.watches, is_live))
    return;
  slip_changes_followed = context.slip_changes;
  const wire::Settings next = settings_in_slips();
  if (std::exchange(settings_given, next) == next) return;
  parts.outbound.end_stream(now);
  settings = next;
  context.config.policy = with_settings(own_policy, settings);
  if (parts.outbound.source) declare_source();
}

void Membership::declare_source() {
  settings = fitted_to(*parts.outbound.source, settings_given, own_policy, {context.own_header_bytes});
  context.config.policy = with_settings(own_policy, settings);
  context.channel.set_source(parts.outbound.source->nominal_bytes_per_s, context.policy().adaptive,
                             least_bytes_per_s({context.own_header_bytes}, context.policy()),
                             parts.outbound.source->keeps_true);
  context.channel.expect_bytes_per_s(parts.outbound.source->full_bytes_per_s());
}

void Membership::review_slips() {
  constexpr double kAskAgainMetres = 3000;
  if (context.pose &&
      (!asked_for_sites_at ||
       offset_between(*asked_for_sites_at, context.pose->position()).length() > kAskAgainMetres)) {
    asked_for_sites_at = context.pose->position();
    ++context.dealings_version;
  }
  const std::optional<wire::Credential>& signer = context.slips.signer();
  if (std::exchange(slips_checked_under, context.trust.keys()) == context.trust.keys() &&
      (!signer || context.trust.still_valid(*signer, signer->expiry)))
    return;
  ++context.slip_changes;
  for (const Bytes& slip : std::exchange(context.slips, {}).all()) context.learn(slip);
}

void Membership::enforce_trust(Instant now) {
  if (now - dealings_reviewed_at >= kTryGap) {
    dealings_reviewed_at = now;
    review_dealings(context, parts.outbound.sender, parts.inbound.watches, parts.offers, parts.link, now);
    parts.note_peers_runs();
    review_slips();
  }
  if (trust_version_enforced == context.trust.record_count()) return;
  trust_version_enforced = context.trust.record_count();
  parts.offers.drop_invalid();
  parts.repeated_offers.drop_invalid();
  parts.link.sessions().drop_untrusted();
  if (parts.outbound.sender) parts.outbound.sender->drop_invalid(now);
  for (Watch& watch : parts.inbound.watches) watch.drop_invalid(now);
}

void FleetSide::set_wall_time(WallTime wall) {
  if (std::exchange(parts_.context.wall, wall) != wall) parts_.membership.trust_version_enforced.reset();
}

void FleetSide::set_city(std::shared_ptr<const wire::City> city, Instant now) {
  parts_.context.trust.catch_up_with(city->trust);
  parts_.context.config.city = std::move(city);
  parts_.review_headers();
  parts_.membership.trust_version_enforced.reset();
  parts_.membership.enforce_trust(now);
}

void FleetSide::set_identity(const wire::Identity& identity) {
  SIDELINK_ASSERT(identity.credential.id == parts_.context.config.identity.credential.id);
  parts_.context.config.identity = identity;
  std::optional<wire::Credential>& renewal = parts_.context.renewal;
  if (renewal &&
      (!wire::same_keys(*renewal, identity.credential) || !wire::supersedes(*renewal, identity.credential)))
    renewal.reset();
}

std::optional<std::chrono::seconds> FleetSide::clock_error() const { return parts_.context.calendar.error(); }

const std::optional<wire::Credential>& FleetSide::renewal() const { return parts_.context.renewal; }

const wire::Trust& FleetSide::trust() const { return parts_.context.trust; }

const wire::Slips& FleetSide::slips() const { return parts_.context.slips; }

uint32_t FleetSide::slip_changes() const { return parts_.context.slip_changes; }

const wire::Settings& FleetSide::settings() const { return parts_.membership.settings; }

MonthMeter& FleetSide::month() { return parts_.context.month; }

const MonthMeter& FleetSide::month() const { return parts_.context.month; }

}  // namespace sidelink::car
