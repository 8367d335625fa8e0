# The fence cut off neighbours on the modem's Ethernet

Its rule has been replaced by [named links](../named-links.md).

**Found by** a model that tested from outside (link-1).

**How it showed.** A display and gpsd on the same subnet as a cellular router got nothing, where 0.4.0 sent 397 packets. The RTP output said nothing
of it.

**Cause.** The first rule of [the fence](connectors-1-video-over-cellular.md) refused every route by the modem's interface.

**Fix.** A subnet of 16 bits or more, with no gateway, on an interface that uses ARP, is not cellular. Shorter prefixes stay refused, because a modem
that passes its address through may answer for all of 10.0.0.0/8. An RTP output whose datagrams are refused logs why, and its frames do not count as
shown.

**Cost.** None.

**Test.** `test_a_display_on_the_ethernet_that_leads_to_the_modem_is_served` in `tests/programs/test_fence.py`.
