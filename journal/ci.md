# CI: a race in the demo, and two passes at once

**The failure.** The demo's browser test failed once under the sanitizers, on a refused request for a picture. The demo exited as soon as the
page had read the verdict, and the page fetches pictures in a second loop, which could be one request behind. Ignoring that line of the log would
have hidden a real, if harmless, error in a visitor's console. The page now says that it is leaving once both loops have ended, and the demo waits
for that. The test reads the log after the demo has gone, which is stricter.

**The time.** A run took over 23 minutes, and about 13 of them were two passes of tests that wait for real time, one after the other.

| option | verdict |
| --- | --- |
| all real-time tests at once, a few cores each | quickest, but they would share cores with the long model tests, and fail on timing |
| lint while they run | the same risk |
| **build and lint first, then both passes at once, each on half of the cores with its own loopback** | chosen; a machine with under 16 cores runs them in turn |

## Two failures under the sanitizers, both from stalls

A full run of 0.2.0 failed two real-time tests that had passed here in pieces. Each had found a real fault.

| test | how we reproduced it | cause | mend |
| --- | --- | --- | --- |
| `run` has as many frames due as `sim`, but for recorded stalls | 4 of 10 runs beside other work | the first frame is captured 6 ms into the run. A car's process that got its order to start later than that opened its camera from the present, and recorded no stall | a car is told when it was due to start (c09809e) |
| a recorded drive replays the radio's 1% loss; it gave 2.03% | stopping the sender for 120 ms gave 2.3% | the generated source numbered a frame that was already stale, and the sender withheld it. The recorder took the gap in the numbers for 72 ms of blackout | a stale instant gets no number (d9eaf9f) |

Our first guess for the second was chance, since the kernel drops at random. But 2.03% is five standard deviations out.

To find the rest of the kind, we ran the real-time tests four or five at a time on a loaded machine, and stopped each one's processes every 2 to 8 s. With stops of
130 ms, only the recording failed, and it passes now. With stops of 300 ms the sender rightly begins a new stream, and the test expected one trace; it now replays them
all. The test of roles started apart also fails at 300 ms, by counting the frames that the cameras skipped, and we left it. The check from outside was not among them.
