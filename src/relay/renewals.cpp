#include "relay/renewals.h"

#include "base/car_standing.h"
#include "wire/renewal.h"

namespace sidelink::relay {

const wire::Credential* renewal_for(const wire::Credential& held, const Context& context) {
  if (!context.config.credentials) return nullptr;
  const wire::Listed* listed = context.config.credentials->find(held.role, held.id);
  if (listed == nullptr) return nullptr;
  const wire::Credential& next = listed->credential;
  return wire::same_keys(held, next) && next.serial == held.serial && wire::supersedes(next, held) ? &next
                                                                                                   : nullptr;
}

// Under a new fleet key the slips go first. The old key may be retired as soon as the car is seen renewed,
// and the car then drops what that key signed.
bool renewal_goes_before(ByteView record, const Session& session, const Context& context) {
  const wire::Credential* renewal = renewal_for(session.credential, context);
  return wire::is_slip(record) && renewal != nullptr && renewal->issuer == session.credential.issuer;
}

Bytes take_renewal(Session& session, WallTime expiry_held, KnownCars& known_cars, Context& context) {
  const bool waited = std::exchange(session.renewal_waits, false);
  const wire::Credential* renewal = waited ? renewal_for(session.credential, context) : nullptr;
  if (renewal == nullptr) return {};
  if (!context.config.city->trust.issued(*renewal)) {
    context.counters.add(Counter::kRenewalsFaulty);
    return {};
  }
  // Only its very date shows that a shorter one has arrived. A car that keeps refusing it does not pay for
  // ever.
  constexpr uint8_t kRecordsAskedMax = 24;
  const bool shorter = renewal->expiry < session.credential.expiry;
  if (shorter ? expiry_held == renewal->expiry : expiry_held >= renewal->expiry) {
    session.credential = *renewal;
    known_cars.introduce(*renewal);
    return {};
  }
  if (shorter && session.records_asked > kRecordsAskedMax) return {};
  session.renewal_waits = true;  // until the car says that it has arrived
  context.counters.add(Counter::kRenewalsSent);
  return wire::pack_renewal(*renewal);
}

std::vector<LedgerEntry> standing_if_renewed(const wire::Credential& shown, const Context& context) {
  const wire::Listed* listed =
      context.config.credentials ? context.config.credentials->find(shown.role, shown.id) : nullptr;
  if (listed == nullptr || (listed->first_expiry == shown.expiry && shown.issuer == 0)) return {};
  const CarStanding standing{.car = CarId{shown.id}, .serial = shown.serial, .expiry = shown.expiry};
  std::vector entries{to_entry(standing)};
  if (shown.issuer != 0) entries.push_back(to_entry(standing, shown.issuer));
  return entries;
}

}  // namespace sidelink::relay
