# The short bills that were left

**Decision.** A count must reach a second keeper within a second, even where that costs frames or bytes. It gives way only to the cap, and to a viewer's own failover.
The fixes have their own entries: [deposits](bugs/suspects-14-deposits-among-streams.md), [greetings](bugs/greeting-repairs-after-a-lost-one.md), [reports](bugs/N3-short-reports.md),
[tries](bugs/A5-a-lone-viewers-tries.md), [late attaches](bugs/late-attaches-of-strangers.md), [dead runs](bugs/suspects-21-downlinks-to-a-dead-run.md) and [steps](bugs/A16-a-step-during-a-join.md).

## What they cost together

These are missed frames in the simulator. The later program still had the first design for dead runs, which cost more.

| scenario | seeds | before | after |
| --- | --- | --- | --- |
| four convoys with handoffs, whose relay dies for 3 s | 16 | 5.81% | 5.81% |
| six streams that swamp one channel, with all relays dead | 16 | 80.24% | 80.19% |
| that of seed 183: 0.5 Mbps amid many faults | 40 | 18.86% | 18.83% |

The tester's load of generated cars, with five or six orderly restarts in 45 s, was exact to the byte with 0, 3 and 16 workers. So it was again after the fix of bridges, with 600 streams and five to seven restarts.

## A thin stream's lost questions (A11): tried, and left

We let a lost question be repeated every 0.9 s for as long as the purse could pay, with no other limit. The scene is that of the test, in four seeds.

| source at 0.25 Mbps | as kept | repeated within a second |
| --- | --- | --- |
| generated, with a floor of 90% | 868 bytes short | exact, but it breaks `failover.thin_stream_spent` |
| our encoder, with a floor of 25% | not run | 208 bytes short, since the purse pays for one question in 1.7 s |

So the faster pace trades promise 4 for promise 5, by which such a stream spends only what revocations need, and it does not mend the usual floor. Nor could any purse: four cars that each
send 226 bytes a second spend 904, and the cap on that floor is 625.

## Seeds that no software could mend

- **77000000864.** The only relay is dead from 5.286 s, and the radio loses everything from 5.234 s, both until 9.239 s. The cars lose their disks at 7.142 and 8.808 s. What they sent after
  5.286 s was counted only by themselves, and neither of their links could carry a count to anyone.
  A model that had not written this checked it against the records. The 1,179 and 1,428 bytes that are missing are exactly the uplinks that reached the relay's address after its death.
- **991000178 (N20).** The promise leaves aside an undelivered datagram whose sender never had a second's reach to a disk, and this relay's syncs took over a second. We did not trace it again.
  `SlowDisks.ThatAddUpToUnderASecondExcuseNoLostDownlink` now shows that a smaller sum excuses nothing.

Seed 840001817 (N4) already passed before these changes, so we could not trace it. It is now a test.

## Old attaches: a proof that did not hold

In seed 78000000155 a modem holds attaches for 21 s, in which the clocks skip over four months. The totals are exact, but 292 bytes of answers stay on the day of their attaches. We had called this a limit,
since a relay gets the very bytes that a replay would give. The same check refuted that: this relay had kept its disk, so a lasting list of the attaches that it has answered would have told the two apart.
Only a relay that has lost its disk cannot know. Such a list grows with every attach for as long as credentials last, and was not built.

We tried the fix without a list: a relay answers every earlier day's attach under the day on which two clocks agree. Both expected failures then held. But two tests of `Accounts`, on how far a
silent car's day may be moved, failed, and by the code a recorded attach could be replayed for a new bill on every day. That trades a wrong day for a wrong total, so it is now a known issue.

## A relay with four times its cars

It delivers 44 to 70% of its peak. No promise is about a relay's capacity: its bills were exact, it shed what would be late, and no relay was left to which its streams could fail over.
Virtual time has no cost of computing, so it cannot show this. It is now among the requirements, and raising the figure is speed work.

## A bill that is too high behind a bridge of two ports

It was first left, and is now [mended](bugs/bridge-flooded-uplinks-were-billed.md).

**Wrong guess.** We thought that the car had missed the port's return, and made it follow news of a port's master. The kernel already sends news of the bridge, and 1 of 14 runs was as high with that change, so we took it out.
In that run the other port had sent 18 kB more than usual, which is about the excess.
