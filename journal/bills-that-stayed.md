# A second look at the wrong bills that stayed

**Decision.** A relay that knows no other clock waits 20 ms for one before it answers an attach of another date. A car deposits the legs that its last report
left out. The checker counts a deposit that is still kept as held. Three bugs of [last-wrong-bills.md](last-wrong-bills.md) stay.

## Held attaches

**Wrong guess.** We had said that these relays could not do better. But held attaches come together, and the relay answered the first a few milliseconds before one that
named the new day. That attach is a second clock. In seeds 10000100166 and 11200001822 the relay had peers, but had started under 10 ms earlier.

Those two now pass, as do 830000812, 840002607 and 11200001979. Seed 830000053 already passed before this change, so we could not trace it. An attach that comes alone
to a relay with no other clock remains a limit. The wait ends for good once a peer's clock agrees or a car reports the time.

## A last report that is cut short

Its acknowledgement told the car that all was saved, so it deposited nothing. In the new test, 7 of 14 legs were then on its own disk alone. A stream that ends with
unacknowledged legs besides its last now strands the car. Each keeper pays for a hand-in, but only after such a stream.

## The checker

It saw only the entries that their owner held. Counting every kept deposit would have passed a keeper that never hands one in, so a deposit counts only if no relay
has sent its keeper anything since those bytes.

## Deposits in a burst: built, and left out

A trace of seed 840000369 confirmed the cause: the keeper heard the first deposit, and none of the next five. Every design below mends that seed.

The trials lose 86% on the radio while all relays are dead, and then put one car's disk back. The cost is in points of missed frames, while no relay works and six streams share a channel.

| design | short bills in 100 trials | cost on 802.11p | cost on NR-V2X |
| --- | --- | --- | --- |
| every 400 ms (kept) | 62 | | |
| repeated every 50 ms until a keeper gives a receipt | 5 | 3.5, in 4 seeds | 2.4, in 4 seeds |
| every 50 ms while every link loses over 30% | 10 | 0.24 ± 0.07 | 0.3 ± 0.3 |
| the same, over 60% | 20 | 0.03 ± 0.08 | -0.2 ± 0.5 |
| every 25 ms over 30%, and only with no other stream on the air | 3 | not measured; 0.03 for a lone stream | not measured; 0.05 for a lone stream |

**Wrong guess.** We thought that receipts would be free on a good radio. On a shared channel they were the dearest design.

The last design is the one to take up. It is the commit "Deposit more often only on a channel without other streams". We left it out because it fails
`ThinStream.AReceiverLeavesARelayThatLosesTheOthersRepairs`. That scenario breaks some rule of failover in 17 of 24 seeds, with the change and without it, but
not in the same 17, and the test runs only the first. That failover has to be mended first.

## What else stays

- **A lone viewer's last tries.** The last three go to its own relay, 1.25 s apart, and use up its credit. A disk that is lost after them leaves 378 bytes unbilled, and up to 529 with two dead relays. Telling
  another relay of each would take the credit of three other tries. Having tries name the last reported leg first costs nothing, but gained nothing with one dead relay.
- **Downlinks to a restarting car.** They are its viewers' urgent requests, which the relay passes to the dead run for about 250 ms. The next run's stream may be on
  another worker, so telling it takes a shared table, a request that the car has paid for, and a new option. It would not help a car that stays off. We did not build it.

## The search

Of 1,200 seeds from 12300000000, 14 failed before these changes and 17 after. None broke a rule of the ledger or the cap. The three new ones, which end in 078, 328 and 413,
broke rules of failover. With 24 seeds each, their scenarios broke such a rule in 26 runs before and 21 after, and missed the same share of frames within 0.13 points.
On `scenarios/street.toml`, upkeep (0.2675%) and missed frames are exactly as before.

## Short reports that leave out a leg

Seed 861000489 is a new bug. A sender in a blackout reported to all five relays in turn. Relay 4 was cut off from the others and had a full disk. It lost power, and the car's disk then went back.
Of the 4,031 bytes that the checker misses, 4,014 are that leg's. In the 1.75 s before the power cut, the car sent the other relays 32 reports, and none named that leg.

These reports hold three legs, and `UsageLog::unsaved` takes the news in the order of sites. A leg is news again whenever the relay changes, so the lowest sites took the room each time.

**Wrong guess.** We had suspected the blackout and the power cut alone, which would be a limit. But the other legs were billed from reports as late as 0.2 s before that cut.

As a trial, we let every report take the largest news first, as a closing one does. The seed then passes, 104 bytes short. Over 12 seeds of its scenario, the bills that are
over 4,000 bytes short fall from three to none, and the worst from 7,184 bytes to 672.

That trial is f56975a7, and it lost. Twelve seeds had been too few: a reviewer ran 40, and 15 bills were short both with it and without, by 3,038 to 8,727 bytes.
Those were not traced. By the code, the smallest legs are now left out in place of the last.

## Four seeds of a later search

None lost an acknowledged byte. The first is mended, and the others have expected failures.

- **857001278: a late invitation unseats a viewer.** This is a new bug, and the bill is exact. The viewer had restarted, and a lag of 198 ms ended just as its sender invited the new run.
  An invitation of the old run came 8 ms after that one, and `Admission::find_seat` gave the seat back to the dead run. A sender invites nobody whom it has heard at that relay within 15 s,
  so with one relay the viewer had no repair path for 15.3 s. The rules of failover passed the run. Now only a session's newest datagram can replace another run's seat.
- **857002273: a try tells only of its own day.** This is a new bug. A viewer lost 586 bytes of uplinks in an outage, and the day changed just after it. Its sender was killed
  0.7 s after the first deposit was due, and we infer that it had stored none. The viewer's tries reached two working relays, but had only the new day's totals. Its disk went back 2 s after the outage.
  With the change of day put off, the bill is exact. A try that a relay has answered should be followed by a report, if an earlier day has unacknowledged bytes.
- **857000219: repairs before a greeting.** This is [a documented limit](../docs/ledger.md#limits), and [case A of 0.4.0](search-0.4.0.md#short-bills), which is mended only if the greeting comes later. The sender's answer to a try was lost, so the relay never greeted the viewer.
  It still passed on eight repairs, 8,850 bytes, which the viewer had no key to open or count. It lost power 45 ms later, with the only count. The promise leaves that second aside, but `car_kept_its_count`
  takes a car to count all that reaches it. A relay should greet a seat before it sends it a repair.
- **857002164: a wish within a pause.** This is a false alarm. The streams were too thin for cellular, and the cars still held 350 of the 417 frames due. The other 67 were of a viewing that began and ended
  while its car was paused, which is among the limits. `add_ledger_video` does not allow for those, and its slack is 64 frames.
