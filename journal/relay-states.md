# Each relay has a state and a timer, and the hungriest viewer goes first

**Decision.** Each of a receiver's relays is in one named state, and a table gives each state its pace. A relay that is too slow for the sender itself is only called.
Tries for a better relay have 2% of the income. The time since a viewer's last repair counts toward its hunger, and the others leave it the price of its rescue.

**Status.** It stands. It replaces the rules for tries in [two relays](two-relays.md), and the special case for [thin streams after a failover](bugs/thin-streams-waited-for-rescues-after-a-failover.md).

**Problem.** About one seed in a hundred of the fault search failed, nearly always on promise 5. We blamed `try_due()`, which worked a relay's state out afresh through 15 returns.

## What the failing seeds had

Of seeds 81000000000 to 81000001499, 16 failed at d48b8ff1. The verdict now names the causes of a viewer's missed chances, which did most of the tracing.

| seeds, by their last digits | clause | cause |
| --- | --- | --- |
| 0084, 0321, 0510, 0530 | `rescues_stopped` | A stream that is narrowed to about 1 Mbps earns two repairs of two packets a second. Tries took a third to half of that. The viewer that had missed most was outbid by the others, and at a chance of 0.6 it was overdue only after 22 misses. |
| 0634 | `rescues_stopped` | The same, and on a crowded channel half of its misses were never asked for. |
| 0494 | `no_rescues` | Seven streams of 0.5 Mbps that resend lose 90% of their packets for seconds, while relays are cut. The search for a path takes all of the cap. |
| 0804 | `no_rescues` | A thin frame is one block, and is lost whole. The radio's window is 20 ms, so it is overdue only when a repair is hopeless. The checker counts from the end of encoding, and calls it easy. |
| 0825 | `rescues_stopped` | A radio that has lost its timing carries neither frames nor requests for half a second. The lab does not record that as a burst, so each whole frame of two packets counts as easy. |
| 0194 | `no_repair_path` | The only relay is cut, and the path took 2,017 ms. It was not traced, and no longer fails. |
| 0434, 0908, 1370 | `withheld_in_doubt` | On a radio with slots the clocks' bound is too loose for a frame that comes after 39 to 43 ms. That is a known issue. |
| 1054 | `no_path_before_joining` | The radio lost 96% for 4 s, which the search itself calls unavoidable. |
| 1090, 1132, 0059 | `stream_did_not_start`, a stall once healed, `ledger.incomplete` | They were not traced. The first two no longer fail. |

Seed 10000078632 is a stream of 0.5 Mbps that meets seven faults of relays in 3.3 s. Its cars spend the window on tries and deposits, and the last failover waits 2 s for the cap. It still fails.
Seed 10000078927 is of the first kind, with headers of 100 bytes, and still fails. The twelve breaches of the city's run were on two-way roads, and their records are gone. The first two rows fit them.

**Wrong guess.** So the timers caused at most one failure in 16. Most are a matter of money, and the timers matter by what they spend.

## The table, beside the old rules

Commit 83828b5a has both. The table has 14 states, and `try_due()` has 20 lines. It passed the tests of failover unchanged. These are upkeep in percent of the stream, on seed 1, with three receivers.

| | far relays | edge zone, with resends |
| --- | --- | --- |
| the old rules | 2.08 | 0.81, on the whole scenario |
| the table, with slow relays only called, and 2% for bettering | 1.23 | 0.67 |
| and soundings are 0.7 s apart, now only beyond that ration | 1.23 | 0.55 |
| and no modem is woken for a repair that cannot come, and receivers gather at the sender's own relay | 1.04 | |
| and only one slow relay is tried at a time | 0.99 | 0.53 |

**What lost.** A rest of 1 s after each try was simpler than a ration, but it failed three tests of the 2 s. Jitter and a real fault look alike at first, so the first tries must be quick, and only their number can be limited.

**What is left at far relays.** In steady state the path takes 1.3 kB a second, of which the rounds are 1.0. A stream's first second and a half takes 10 kB more, because a receiver that lacks one echo is taken to have no path.

## Hunger

These are ten scenarios that had failed, on two seeds each that nothing was tuned on. The scenarios were.

| | runs that fail | breaches, five a run at most | rescued |
| --- | --- | --- | --- |
| before | 14 of 20 | 50 | 5,220 |
| **waiting counts as up to 16 misses, the hungriest goes first, and the table** | 10 | 36 | 5,284 |
| and a miss with a poor chance counts too | 11 | 36 | 5,203 |
| or receivers that hear their sender repeat their tries less | 9 | 32 | 5,228 |

The last is within the noise, and was left out. The wait first ran from long ago, so a new stream spent its failover's reserve at its first miss. It now runs from the viewer's joining.
After three late repairs, a viewer of a stream at the least rate waited up to 8.2 s for its rescue, and now waits 5.9.

## Refusing repairs that will probably be late, which lost

A repair is bought down to a chance of 10%, within an allowance for waste. Commit 248567a3 demands that it be expected to save half a frame, unless its viewer is overdue. On seed 8101, with one receiver and three:

| | missed | cellular, % of the stream |
| --- | --- | --- |
| slow legs, before | 9.87, 9.58 | 1.96, 3.30 |
| slow legs, with it | 9.82, 9.67 | 1.05, 2.15 |
| edge zone, before | 8.03, 7.62 | 3.52, 4.68 |
| edge zone, with it | 8.18, 7.72 | 3.01, 4.25 |

Two tests of the 2 s then failed, and that commit mends both. A sender whose own way down is slow guessed the chance from its round trip, and the first repair after a stop waited for a second quick journey.
But in a crowded cell it rescued 791 frames in place of about 1,000, and lost the gain of naming the cell. There one late journey makes the next chances seem worse than they are.
Behind slow legs over half of its repair bytes still came late. So it was taken out. The estimate of the chance must be mended first, and the rule then halves a slow cell's bill.

## On fresh seeds

Of the first 930 seeds from 82000000000, 13 failed, on a build that still had that refusal. So the search as a whole fails no less often than before: 1.4% against 1.1%. Of the first ten, four were
`withheld_in_doubt`, two had nearly all of their requests lost, three lacked money or time for a rescue, and one failed over in 2,035 ms. The last six scenarios, on three other seeds each,
failed 10 of 18 runs before these changes and 7 after.

## An old attach's answer ended a working path

A modem that has held attaches for seconds may let them go newest first. The sender took each answer for a new session, which had then already expired, and so lost its path again every 0.7 s.
`ReleasedUplinks` showed it whenever its one look fell in a gap. The answer to an attach that is older than the session in use is now ignored.

## Not found

A new stream once spent 8.3% in its first 0.4 s, on a host that stalled. Under `sim` we paused every car and relay for 10 to 56 ms at a time, for about a quarter of the time, through about 400 short streams. None passed 6.6%.
