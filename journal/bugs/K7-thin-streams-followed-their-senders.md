# Thin streams spent their rescues on handoffs

**Found by** the last fault search of 0.4.0 ([class I](../search-0.4.0.md)). It is K7, and J36 and K13 are of its kind. It is only partly fixed.

**How it showed.** Receivers of a thin or narrowed stream had no rescue for seconds, although the cap had room.

**Cause.** We traced two seeds. In one, a stream of 0.5 Mbps moved home every second or two, at 1.7 kB a time. In the other, ordinary repairs had left 6 kB when
the stream was narrowed, and the next two came late.

**Fix.** A move that only brings a stream home waits until two repairs for each receiver are spare. The second cause is still there, since overdue rescues have
no reserve of their own.

**What lost, and wrong guesses.** Before this change, the other changes of this release had taken five hard scenarios, with twelve seeds each, from 18 failures
to 2. We think that most of that came from thin streams now queueing for the channel, but did not check.

**Cost.** A poor stream stays longer at a neighbour's relay.

**Test.** `Recovery.AThinStreamDoesNotSpendItsRescuesOnFollowingItsSenderHome`. [A later entry](K7-needless-repairs.md) has the rest.
