# A peer of 0.3.0 whose clock is slewed makes frames late

**Since replaced.** Such cars are now [refused](../old-cars.md).

**Found by** our own trials of [slewed clocks](../slewed-clocks.md), as J7.

**How it shows.** While a time daemon slews such a sender's clock, its frames are up to 12 ms late. Such a receiver shows stale frames for minutes.

**The receiver.** It decides with its own code, and keeps its tightest sample whatever it is told. Only an upgrade mends that.

**The sender.** One whose clock gains a millisecond gives the same stamps and arrivals as one whose frames are a millisecond quicker to leave, until the next round trip. So the only safe rule is to allow for a slew at all times.

**What we tried.** We took that allowance from every deadline, and simulated 60 s of `scenarios/street.toml`.

| allowance | frames missed | frames rescued |
| --- | ---: | ---: |
| none | 5.9% | 24,621 |
| 12 ms, the worst that we have seen | 9.3% | 13,647 |
| 20 ms, which covers any slew | 12.1% | 4,724 |

That loses four rescues in five from every such sender, on every drive, for a few milliseconds in the seconds of a slew. We did not keep it.

**Test.** `KnownBug.ASenderWhoseClockIsBeingSlewedGivesLateDeadlines`, in which a frame is 1 ms late.
