// The members whose revocation a car must hear of. It need know nothing of any other.
#pragma once

#include <list>

#include "car/receiving/watch.h"
#include "car/sending/sender.h"

namespace sidelink::car {

// Brings `context.dealings` up to date.
void review_dealings(Context& context, const std::optional<Sender>& sender, const std::list<Watch>& watches,
                     const OfferBoard& offers, const RelayLink& link, Instant now);

}  // namespace sidelink::car
