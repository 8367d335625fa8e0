# A player that started inside a backlog showed it as live

**Replaced by** [asking the time](../player-asks-the-time.md).

**Found by** a model that tested from outside, as part of port-3. [The first fix](port-3-player-plays-a-backlog.md) had left it.

**How it showed.** The link to a display held RTP packets for 4 s, and then delivered them at 1.5 times their pace. A player that started meanwhile showed 305 pictures
that were 0.25 to 3.6 s old.

**Cause.** The player dates frames by the quickest that it has seen, and a new one has seen no quick one.

**Fix.** While a backlog drains, each frame comes earlier for its timestamp than the last. The player adds up those gains, lets the sum wear off by 0.1 s a second, and
shows nothing while it is over 50 ms. It starts with a sum of 100 ms. On the real programs the oldest picture was then 12 ms old.

**Cost.** The first picture from an RTP output comes 0.5 s later, or up to 1.2 s if the first frames were all late. A link that becomes over 50 ms quicker blanks the
screen for up to 0.5 s.

**What lost.** A lower rate of wear sees slower drains, and delays the first picture in proportion. A round trip from the player to the car would date every frame. But it
would be a new protocol, and a display behind a one-way link, a forwarder or a car of 0.4.0 would get no answer and so no picture.

**What is left.** A link whose delay is steady from the player's start gives the same packets at the same intervals as a quick link from a car whose clock is behind by
that delay. So no player that only listens can tell them apart.

**Test.** `test_a_player_that_starts_inside_a_backlog_waits_until_it_has_drained` failed before, at all four paces. A second test guards the sound link, and
`test_known_bug_a_link_that_is_always_slow_passes_for_a_quick_one` shows what is left.
