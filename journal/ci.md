# CI: a race in the demo, and two passes at once

**Decision.** CI builds and lints first. Each real-time test then runs on cores and a network of its own.

**Status.** It stands.

**The failure.** The demo's browser test failed once under the sanitizers, on a refused request for a picture. The demo exited as soon as the
page had read the verdict, and the page fetches pictures in a second loop, which could be one request behind. Ignoring that line of the log would
have hidden a real, if harmless, error in a visitor's console. The page now says that it is leaving once both loops have ended, and the demo waits
for that. The test reads the log after the demo has gone, which is stricter.

**The time.** A run took over 23 minutes, and about 13 of them were two passes of tests that wait for real time, one after the other.

| option | verdict |
| --- | --- |
| all real-time tests at once, a few cores each | quickest, but they would share cores with the long model tests, and fail on timing |
| lint while they run | the same risk |
| **build and lint first, then both passes at once, each on half of the cores with its own loopback** | chosen then, and replaced below; a machine with under 16 cores ran them in turn |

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

## Real-time tests side by side

**Problem.** `make test` ran its real-time tests one after another. At 8df593e they took 705 s together: 457 s in `tests/programs`, 144 s for the check
from outside and 104 s for `run`. The other 1,006 tests need 276 s of one core, and the longest takes 17 s. So the time was nearly all waiting.

| option | verdict |
| --- | --- |
| shorter runs | it would weaken the tests |
| all at once, unpinned | `run` and the check from outside both keep to the last cores that they may use, so every test would crowd onto those |
| CTest's `PROCESSOR_AFFINITY` | it pins a test to as many cores as there are jobs at most, so a plain `ctest` would squeeze a convoy onto one core |
| real-time tests beside the others | it saves about 20 s, but a simulation on many threads would land on their cores |
| **the others first; then each real-time test on four cores of its own, in its own network namespace** | chosen |

`tests/isolated.py` hands out the cores through lock files, so the isolation holds however `ctest` is started. Without root it uses a user
namespace that keeps the user's own id, so that tests which need root still skip. With under eight cores, or no namespaces, the tests run one at a
time on every core, as before. On 32 cores the check from outside is the longest path, and all the rest fit beside it.

`.ci/run` now runs the two passes in turn, since each fills the machine, and lints while it builds the packages and the sanitized programs.

## The upgrade in CI

`.ci/run` builds release 0.4.0 from the history while the linters run, and `make test` then upgrades a fleet of it, once with the relays first and once with the
cars first. The two take 117 s on four cores, beside the other real-time tests, and both bills were exact to the byte. A clone without that commit fetches
nothing, and lists the test as not checked.

## The still detector under ThreadSanitizer

Once each picture was judged before it was sent, the instrumented detector made the row example's frames 100 to 200 ms old, and its test
failed in 3 of 7 runs. We first blamed the machine's load. The detector's one file is no longer instrumented for races, as the codec is not, and 117 of 120 frames are
shown. A race on the detector's own state would now go unseen; one thread at a time uses it.

## Caches, and where the time goes

**Problem.** A run of 0.5.0 took 45 minutes on 32 cores. One build costs 52 minutes of CPU, and CI makes five. The aim was 20 minutes with warm caches.

| change | its own gain |
| --- | --- |
| ccache, with paths relative to the checkout | the release build of a fresh clone fell from 117 s to 26 s, benchmarks included |
| clang-tidy's passes are kept under a digest of each source, its headers and its flags | a source that has not changed costs nothing. With 430 of 741 changed, lint took 231 s |
| the four other builds run side by side | 61 s together when warm; we did not time them one after another |
| the longest tests start first | the sanitized pass took 463 s for 7,567 s of work, because a test of 329 s began late. That test is now its floor |

We guessed that the real-time tests could share cores, since most use a fifth of the four that they hold. We did not try it: two of them failed
when the machine was merely busy. One flooded a car before SIGSTOP had reached all its threads, and the rig now waits for the stop. The other is
[a run without handoffs](a-run-without-handoffs.md). The two real-time passes are therefore most of what is left.

Three tests of billing failed by exactly 256 bytes once each shard had a row for its beginning. Their rig summed every row on a disk but the standings. It now sums only entries, as a bill does.
