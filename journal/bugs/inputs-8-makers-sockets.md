# A maker's radio sockets took the camera's link

**Found by** a model that tested from outside. It is inputs-8.

**How it showed.** Every datagram of the direct link went to the router on the camera's link, and the status named no trouble.

**Cause.** The fence knew no device for those sockets, so it took the camera's, which matches any address.

**Fix.** A given socket is bound to the link that its maker chose, or else to `[direct] interface`, or else to the closed link of its destination.

**Test.** `HeldSockets.AMakersSocketsUseTheRadioWhetherOrNotItIsNamed`.

**Cost.** Without `CAP_NET_RAW` a socket can be bound only once. If the radio's interface is made anew, such a car says that its link is down until it is given new sockets.
