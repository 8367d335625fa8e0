# A stream at the least rate fails over and rescues with the money that it has

**Status.** It stands, and amends [two relays](two-relays.md) and [narrow streams](narrow-rescues.md).

**The problem.** After [tries were rationed](rationed-tries.md), 7 of about 2,600 fresh seeds broke promise 5. Two were joins that no design could make. Four of the other five were
streams at the least rate. So we forced every stream of 1,200 seeds to that rate, and 10 failed. In most of their traces the sender had spent a window's whole budget on its path.

The search is too slow to compare rules, and any change flips its marginal seeds. So we read traces for waste, and compared rules on one harsh load: 150 convoys at 0.5 Mbps with
10% fades, 5% spikes and a handoff every 2 to 5 s, whose five relays all die at 8 s. Two return after 1.5 s. These are the violations in its seeds 4 to 7, and each row includes those above.

| rule | no path within 2 s | no rescues | frames rescued |
| --- | --- | --- | --- |
| the two rules on lost repairs, below | 9 | 236 | 3,713 |
| A long-overdue receiver may have the failover's standing 1.7 kB | 25 | 144 | 4,278 |
| A repeated attach leaves a failover's bytes, also while no relay answers | 12 | 142 | 4,275 |
| A relay keeps an early try of up to 160 bytes, where it kept 72 | 9 | 143 | 4,295 |

The first of these costs failovers, and the other two win them back. The last mends a plain fault. A try may have a report in it, and a relay that had restarted dropped such a try,
so a receiver paid double for nothing just when its credit was lowest. One with a longer report is still dropped.

Two more faults showed at a relay that answers but loses repairs, for a receiver that had lost none itself:

- **It never got a second relay,** because the others' rescues left nothing spare for a try that could wait. A repair lost to any receiver now makes that try urgent. In 30 convoys of
  1 Mbps, the slowest failover fell from 3.07 s to 1.70 s.
- **Its rounds stopped alternating** whenever a call to its other relay was under way. Only an overdue reply now has that effect, which mends seed 810000638.

A third showed at full rate, in seed 830001287. Relays that woke from a pause said that they were unfit, and were left in peace for 1.4 s because an old echo still had its grade.
They are now spared only while another relay carries that receiver's repairs.

On whole runs of seed 57201, before that last change, these rules and the ration took missed frames from 5.63% to 5.62% on `street`, 5.88% to 5.87% on `handoff`, and left `faults` at 7.47%.
Upkeep stayed at 0.27% and 0.37%, so `street` still misses its aim of 0.25%. The slowest failover on `faults` rose from 959 to 1,050 ms.

## What lost, and wrong guesses

None of these was committed. Each was a change of one line.

| idea | outcome |
| --- | --- |
| Soundings, and tries for a quicker relay, leave the reserves alone | It mended seed 810001866, but so did changes with no bearing on it. On 200 convoys, 4 violations stayed 4. |
| A repeated attach leaves two or three failovers' bytes | Two were no clear gain, and three gave 93 and 95 late failovers where one gave 16 and 0. |
| The ration starts nearly empty, is halved, or is charged for every receiver | 7 to 10 receivers without rescues, against 7 to 12 before. |
| Hunger is full after 18 misses in place of 28 | As good as the failover's bytes in a failover, but no gain under steady loss (17 against 16), and beside them a loss (14 against 7). |
| Receivers never wake their modems | No change at all, though we had blamed those uplinks. |

We hoped for one large waste. On the loads that we broke down, no kind of the path's messages was over a sixth of the cellular bytes.

## The last search

Of 3,000 fresh seeds from 840000000 on, 10 failed, and 7 of those on promise 5. **That is no measurable gain over the 1 in 300 with which we began.** The build before the rule on unfit relays
broke it in 14 of about 2,600 seeds from 830000000 on, of which 5 were unavoidable. The rules above win on the harsh load, but the search's failures have many roots, each of them rare.

| seeds, by their last four digits | clause | cause |
| --- | --- | --- |
| 1075, 1444 | `no_repair_path` | streams of 0.5 Mbps amid a blackout and several failed relays; not traced further |
| 0103, 2318 | `no_rescues`, `rescues_stopped` | streams that a shared channel had narrowed to under 1 Mbps |
| 0516, 2932 | `no_path_before_joining` | a slow join, which the search does not call unavoidable |
| 1665 | `started_on_full_channel` | not traced; it failed before these changes too |
| 0369, 1817 | `ledger.incomplete` | the same |
| 2607 | `ledger.wrong_day` | uplinks that were held over midnight; it failed before too |

Seed 830001527 shows one more kind. After a long hold the attaches are a second apart, since their answers took so long, and one was lost. Bounding that gap is the next thing to try.
