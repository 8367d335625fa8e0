# Repairs are bought that are likelier to be late than not

**Found by** a model that read the journal against the brief. It is J40, and is open.

**How it showed.** About a fifth of repair bytes are late, and a repair is refused only if its chance is under 10%.

**What we tried.** We raised that least chance, for ten convoys whose encoders take 12 ms, over six seeds.

| least chance | frames missed | late share of repair bytes |
| --- | --- | --- |
| 10% | 7.88% | 24.4% |
| 30% | 7.85% | 24.3% |
| 50% | 8.01% | 23.5% |

So nearly all late bytes are those of repairs that seemed likelier to be in time. At 50%, a receiver whose repairs were late two times in three was still bought 8 in 20 s, against 33, as its estimate wandered.
And timely repairs were refused, which failed `Recovery.ASlowDownlinkAtTheSenderStopsNoRepair`. The change was not kept.

**Test.** `KnownBugOfRepairs.NoRepairIsBoughtThatIsLikelierToBeLateThanNot` is expected to fail.

**A later attempt (A9)** refused a chance under 50% only while its viewer was not overdue for a rescue, so that the fifth promise would keep its repairs. In 30 scenes that lack rescues, over two seeds each, the late share went from
31.8% to 31.6%, rescues fell by 5%, and 43 runs broke a promise in place of 39. It was not kept. The expected failure cannot be met in full: one in three of its repairs would be in time, and the fifth promise demands a rescue within 20 such chances.
