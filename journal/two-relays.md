# Two relays for each receiver, and only echoes count

**Decision.** Each receiver's rounds alternate between two relays. Repairs take the relay with the best echoes, and others are tried while a receiver lacks two.

**Status.** It stands, and replaces the sender's rules in [the simple sender](simple-sender.md) and the one relay of [the repair path](repair-path.md).

## The problem

The sender diagnosed its one relay before it proved another, with six troubles, races, standbys, auditions and shuns. Nine known issues broke the 2 s of promise 5,
and every failover began with a handshake.

## The forms that we tried

These are 30 s of seed 7001 under `sim`, which we tuned on. Each cell has missed frames and then upkeep, in percent.

| form | `street` | `handoff` |
| --- | --- | --- |
| the old path, at 5a93e87b | 6.06, 0.374 | 6.30, 0.490 |
| any failed echo ends a relay's grade (the commit "Keep two relays for each receiver") | 6.13, 0.419 | 6.46, 0.566 |
| it takes two in a row, and a modem that does not sleep is not woken | 6.07, 0.338 | 6.44, 0.480 |
| that, and a new route hears of the receiver's address; fewer receipts, timed answers and padded soundings | 6.05, 0.301 | 6.32, 0.410 |

The first form ended seven expected failures at once, but lost on frames. Spikes take 1% of each car's time, and it took every one for a failure.
Rounds of 720 ms, where they were 680, then saved about 0.01 points by our arithmetic. No new message was needed: an answer's `elsewhere` names the next relay,
which relays of 0.5.0 pass on.

## On a fresh seed

These are whole runs of seed 91573, one each, with missed frames and upkeep in percent.

| scenario | 0.5.0 | two relays |
| --- | --- | --- |
| `street` | not run | 5.87, 0.270 |
| `handoff` | 6.22, 0.490 | 6.15, 0.374 |
| `faults` | 7.23, 0.445 | 7.23, 0.407 |
| `flood` | 19.30, 0.496 | 19.27, 0.414 |
| `reorder` | 3.36, 0.296 | 3.34, 0.232 |

The slowest failover on `faults` was 977 ms and then 999.8 ms, and an earlier form took 1,109 ms on seed 7001. So the path saves handshakes and bytes, but is no
quicker past one dead relay. We aimed at an upkeep of 0.25% on `street`, and missed it.

## What failed, and wrong guesses

- **We expected half the code.** The rules take under half the words, but `src/car/path` is as long as it was. The sender went from 1,190 lines to about 1,170.
  The evidence is simple. Deciding what a thin stream may spend on which try is not, and a relay that answers an attach slowly still waits for the others, as a standby did.
- **Most of the upkeep's rise was not the path's.** Waking the modem at each loss was about 0.1 points. Learning from unwoken repairs whether it sleeps cost a sleeping
  modem 5% of its first 12 s of rescues. Probing early, so that the answer finds it idle, shortened everyone's rounds. An empty answer between rounds does neither.
- **Credit for a whole lease of tries** (the commit "Try lending a blind receiver a whole lease of tries") was meant for J37. It cost `handoff` 0.07 points and still ran
  out after 7 s. Credit that is released at a rate while the receiver hears nothing would count against a window only for its remaining time. That is the next thing to try.
- **Calls without the sender's count** saved about 0.007 points, and left a lost upload unreported for over a second.
- **Whatever assumed that a relay is heard every round broke.** Deposits were never handed in, and a draining relay took a second of silence to mean that its cars had gone.
- **A padded sounding does not prove repairs,** since a relay may drop by kind. One that has lost repairs therefore waits 8 s for it, unless it is needed.

## What it costs

A stream with nothing to repair finds a dead relay only within two rounds, though it has a trip through the other within one. A spike inside a failover can still take it
over 1 s, because the time is a round and about 200 ms. Shorter rounds would break the limit on upkeep.

## What it broke

Cars asked for revocations only at the relay that served their repairs, and the check from outside found two ways in which none did. A sender whose only viewer
was revoked had no such relay, and never asked. A viewer whose sender was revoked tried the relay of the last round, whose replies also put off its own question.
Each now asks at a relay that answers. Our tests had revoked only one of several viewers, and always in the same round.

## Frames were counted at the wrong site

A car files its frames under the site of its last report. Reports go with every other round, and rounds alternate between two relays, so the reports could settle on the second one for good.
`ledger --video --by site` and the relays' metrics then put a car's frames in a neighbouring site. Bytes were right. A test of real processes failed now and then, and one of six trials showed why.

A car that has just reported elsewhere now reports again in its own site's next round, if it has credit to spare. On 24 convoys for 40 s, upkeep rose from 0.297% to 0.302% on `street`, and from
0.407% to 0.414% on `handoff`. The frames of that one round still go to the other site. Waiting a round would cost nothing, but would leave counts unreported for longer.
Filing under the car's own site regardless would have emptied the metrics, since a relay counts only its own entries.
