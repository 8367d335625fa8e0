#include "relay/renewals.h"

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

}  // namespace sidelink::relay
