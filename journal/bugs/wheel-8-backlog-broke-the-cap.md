# A backlog behind a slow uplink broke the cap

[Counting on evidence](../counting-on-evidence.md) has replaced this fix in whole or in part.

**Found by** a model that tested from outside, as wheel-8.

**How it showed.** An uplink fell to 8 kbit/s for 50 s, and the search for a relay sent faster than that. When it recovered, 100 kB left at once, and
a window of a 0.7 Mbps stream reached 12.6%. It is 6.6% now.

**Cause.** A modem counted as stuck only if nothing at all left it for 300 ms, so nothing bounded a queue that moved slowly.

**Fix.** It is also stuck while any datagram that nothing has overtaken has waited that long. Each relay then has at most one datagram waiting.

**What lost, and wrong guesses.** A small send buffer would bound the queue with any driver, but one that holds a frame's repairs also holds 8 kB of
small messages, which is more than a thin stream has to spare. Our first test had three sites, whose search never outran the uplink, and passed on the
old code.

**Without stamps.** At first the rule needed a driver that stamps what it sends, since any movement of another's queue counted all of its datagrams as gone. They now count
as held until the queue is empty, or over 256 are waiting, as at a busy relay.

**Cost.** With such a driver, a modem whose queue is never empty for 300 ms takes no more until it is.

**Test.** `test_no_backlog_grows_behind_a_slow_uplink` in `tests/programs/test_bills.py`: 194 datagrams waited without the fix, and 8 with it. The
tester's script holds. `Modem.NoBacklogGrowsBehindASlowUplinkWhoseDriverStampsNothing` covers the other drivers.
