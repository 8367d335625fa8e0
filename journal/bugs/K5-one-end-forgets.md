# A bill was short when one end forgot and the other had no keys

**Replaced in part** by [second-counts.md](../second-counts.md).

**Found by** [the last fault search of 0.4.0](../search-0.4.0.md), and shown on real processes by a model that tested from outside. It is K5.

**How it showed.** A relay restarted in a burst, the sender then lost its disk, and 14 to 20 kB of delivered uplinks were never billed.

**Cause.** Neither end counts what it cannot authenticate, since anyone could otherwise raise a bill.

**Fix.** An attach needs no session, so it now carries the car's count of that leg, which the relay saves. That case is now exact. A receiver keeps up
to 32 downlinks that it cannot open while a try of its own is unanswered, and counts them once the greeting comes.

**What lost, and wrong guesses.** Keeping such downlinks whenever any probe was unanswered let a flood grow a car's memory, which an existing test
caught.

**Cost.** Up to four bytes on an attach.

**Test.** `Billing.AnAttachTellsARestartedRelayOfTheUplinksThatItHadNoKeysFor` and `Billing.ACarCountsTheDownlinksThatCameBeforeItsGreeting`.

**Two more cases.** We had supposed that seed 7101165 was short for undated attaches. Its records showed nine tries of a receiver at relays that had not seated
it, and then a rollback of that car. For three seconds it had also been trying its own relay, with no report. Such a try now carries one, while half of the
credit is left, and the seed passes. That costs a searching receiver one report in about two seconds. Apart from that, a relay ignored the count in an undated
attach. That count has only bytes which the car has stored as undated for good, so the relay now carries it on. Before, a car with a wrong clock and a dead
downlink lost all of its attaches with its disk. The tests are `Billing.AReceiverReportsItsTriesAtOtherRelaysWhileItSearches` and
`UndatedAttach.CarriesOnWhatItsCarHasCountedAsUndatedForGood`.

[Later searches](K5-reports-left-out-bytes.md) found more.

**What is left.** Each of these also needs the end that could count to lose its disk or its last second.

- A downlink to a car's earlier run, and an uplink to a relay's earlier run with no attach after it, were sealed with keys that died with a process. To the other
  end they look like anyone's noise, so no count of them can survive.
- The same holds for a receiver's tries without a seat, when it has no relay to report them to, or no credit for that. The cap comes first.
- A car's last undated attaches. Two counts of a datagram merge only under the same day, and when an answer is lost the ends share nothing but the attach. So either
  the attach names its day for good, and one wrong clock then misdates the start of every stream, or only the car may count it. We keep the second.
  `KnownBug.OnlyItsCarCountsAnAttachWithoutADate` shows it.
