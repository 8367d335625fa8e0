// Tells other relays of the viewers that have a seat here and are not in the fleet's list. A try has no room
// for a credential, so this is how the relays that such a viewer may turn to can prove its tries and bill
// them.
#pragma once

#include "relay/backhaul.h"
#include "relay/sessions.h"

namespace sidelink::relay {

// For each probe of a seat. An introduction is repeated, since it may be lost and its reader may restart.
void keep_introduced(Session& seat, const wire::Probe& probe, Context& context, Instant now);

// A worker leaves them for the thread that has the links to other relays.
void send_introductions(Context& context, Backhaul& backhaul, Instant now);

}  // namespace sidelink::relay
