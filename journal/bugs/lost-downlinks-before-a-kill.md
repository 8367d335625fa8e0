# A repair that was never billed

**Found by** a check from outside, on overloaded cores: `paths/load.py` with seed 880301 left 1,234 bytes unbilled, which was 0.116%. That run's records were not kept.

**Cause.** We ran that seed ten times, at a load of 125 to 365 on 32 cores, and kept every datagram and fault. Eight bills were exact.

| short by | what the carrier saw | then |
| --- | --- | --- |
| 2,468 bytes, 0.14% | It lost two repairs at 40.553 and 40.555 s, in a cut of the relay's downlink. | The relay was killed at 40.709. |
| 73 bytes | It lost the answer to an attach at 57.306 s, in an outage of the car's cell. | The relay was killed at 57.441. |

Only its relay has a count of a lost downlink. A quiet relay hands its counts over every 100 ms, and they must then reach a disk. These relays had 135 and 154 ms on a starved machine.
The first find has the same size and direction, so we take it for the same, which cannot now be proved.

**It is inside promise 4,** twice over. The promise leaves a killed party's last second aside, and allows 0.5% with faults. That script allows 0.1% and leaves nothing aside, so it can fail on a sound product. We did not change it.

**What lost.** To save a count before sending would make repairs wait for a disk, and would bill what a relay died before sending.

**Test.** `KnownBugOfDownlinks.ThoseThatAreLostJustBeforeTheirRelayIsKilledGoUnbilled` is an expected failure with a kill after 20 ms. With one after 500 ms it demands an exact bill.
