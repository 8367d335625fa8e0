# Video still crossed cellular by a VPN, the modem's subnet, or its other name

Its rule has been replaced by [named links](../named-links.md).

**Found by** a model that tested from outside, as wheel-1.

**How it showed.** With `peers` and the radio down, 2.5 to 2.9 MB of video crossed the modem in 5 s, unbilled, while the car said that it was ready.
It took a VPN with a route that covers the radio's subnet, a modem whose own subnet covers it, or a modem given by its alternative name.

**Cause.** [The fence](connectors-1-video-over-cellular.md) suspected a tunnel only if it had the default route. [The mend of
link-1](link-1-neighbours-of-a-router.md) trusted the modem's subnet for every address. Interfaces were compared by the name that was typed.

**Fix.** Any route by a tunnel is refused, since nobody can see what carries it. TAP, VXLAN and Geneve devices are told by their driver. On the subnet
of the modem or of such a device, only an address that belongs nowhere else is a neighbour: a radio's peer never is, nor is anything that another link
has once reached. An interface's name is resolved first, which also gives such a modem its repairs.

**What lost, and wrong guesses.** Comparing a neighbour's hardware address with the gateway's would show a modem that answers for others, but only
after something has been sent, and it would refuse a router that runs gpsd on a second address. A hop limit of 1 does not stop a modem that bridges.
**Left open:** a camera or display whose link has been down since the start, and whose address the modem's own subnet covers.

**Cost.** A peer, camera, gpsd or display behind a tunnel is refused. A radio that is a TUN device, or shares the named modem's interface, must be
named in `[direct] interface`.

**Test.** Four tests in `tests/programs/test_fence.py`, seen to fail without the fix, and an expected failure for what is left. The tester's three
scripts hold.
