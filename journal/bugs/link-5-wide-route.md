# An unnamed modem's own route let the video through

**Found by** a model that tested from outside (link-5).

**How it showed.** The modem had a route for 10.0.0.0/8, and 111% of the video took it when the radio went down.

**Cause.** With no modem named, [the fence](connectors-1-video-over-cellular.md) knew only the default route.

**Fix.** The interface that leads to the relays is taken for the modem too. The same case now has 1% of the video on the modem, all of it the repair
path's.

**Cost.** Up to eight more route lookups every 100 ms for a peer that is behind a gateway.

**Test.** `test_so_it_does_if_the_modem_is_not_named` in `tests/programs/test_fence.py`.
