// Hands renewed credentials to cars, from the list that the operator gave this relay. A reply says that one
// waits, and the car asks for it as it does for a revocation, which is how its stream pays for the bytes.
#pragma once

#include "relay/known_cars.h"
#include "relay/sessions.h"

namespace sidelink::relay {

// The list's credential for the same keys, if it supersedes this one. Its signature is not yet checked.
const wire::Credential* renewal_for(const wire::Credential& held, const Context& context);

// Answers a car that says when its best credential expires. It gives nothing if the car has its renewal, and
// the relay then knows the car by that.
Bytes take_renewal(Session& session, WallTime expiry_held, KnownCars& known_cars, Context& context);
// Whether the car's renewal should be sent before that record.
bool renewal_goes_before(ByteView record, const Session& session, const Context& context);

// For a car that sends no reports, and so tells no standing. Its credential shows whether it has been
// renewed.
std::vector<LedgerEntry> standing_if_renewed(const wire::Credential& shown, const Context& context);

}  // namespace sidelink::relay
