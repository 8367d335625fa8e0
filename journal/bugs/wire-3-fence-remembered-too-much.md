# The fence cut a display off for good, and still let video through

**Found by** a model that tested from outside, as wire-3, wire-4 and wire-5. [The mend of wheel-1](wheel-1-gaps-in-the-fence.md) brought the first
and the last.

**How it showed.** A display on a router's Ethernet got nothing more once a depot's default route had covered it for 2 s. One on an Ethernet without
ARP was refused as behind a tunnel. With the radio down, 2.8 MB of video still crossed a modem that was not named, or a VPN inside a bridge.

**Cause.** Any other link's route counted as the address's home, even a default one. That memory was used only for a named modem and for what was
known to be a tunnel. Every interface without ARP passed for a tunnel.

**Fix.** The fence remembers the narrowest route that each address has had. A wider route by another interface is what takes over when a link goes
down, so it makes nobody a neighbour, and a peer is not followed to it at all. An Ethernet is told by its hardware type.

**What lost, and wrong guesses.** Looking inside bridges needs sysfs, which a namespace may not have, and VLANs and bonds would be next. **Left
open:** a link that has been down since the start has had no route to remember.

**Cost.** A radio whose peers move to a wider subnet on another interface needs a restart.

**Test.** Four more tests in `tests/programs/test_fence.py`, seen to fail without the fix. The tester's five scenes hold.
