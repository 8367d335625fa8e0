# A gate that runs every test once, and cannot hang

**Decision.** `.ci/run` runs every test in the release build, and lints what has not passed yet. The sanitizers, the unit tests on ARM64 and the
static analyser are in `make ci-full`. Every step and test has a time limit. Real-time tests that assert no time share their cores.

**Status.** It stands, and amends [CI](ci.md).

**The problem.** CI took 42 minutes on 32 cores, and failed two of four runs. It made six builds, two of them of earlier releases, and ran its real-time
tests twice, eight at a time. clang-tidy took 6.1 times as long as compiling. Its cache was keyed on every header that a source includes, so after a
day's work it was nearly cold. Several steps had no time limit, and the first failure hid the rest.

| change | its own gain |
| --- | --- |
| The repeats under ASan, TSan and QEMU move to `make ci-full`. | Two builds and part of a third, and a second real-time pass. |
| No earlier release is built. See [one wire](one-wire.md). | Two builds of the program. |
| The gate leaves out the static analyser, and `make ci-full` runs it on the product only. | It was 62% of clang-tidy's time. |
| The gate remembers each file that has passed, and reads a changed header through one includer. | A change to `base/time.h` costs one source, where it cost 731. |
| Four tests that assert no time share four cores. | They run 32 at a time, where they ran 8. All 38 took 2,150 s together at that density, and the longest 196 s. |
| The linters and the ARM64 build run at the lowest priority beside the tests in virtual time. | They use the cores that the longest tests leave idle. |

The gate has not yet been timed on a quiet machine. From its parts we reckon on about 25 minutes with cold caches, of which clang-tidy is 7, and 13 with warm ones.

## What lost

| option | why |
| --- | --- |
| Precompiled headers | They save 16 to 29% of a build, which is under a minute on 32 cores. clang-tidy cannot read GCC's, and ccache needs sloppy settings for them. |
| Linting what differs from the last release | The commit that raises the version would lint nothing, and a clone without history has no base. The cache of passes needs neither. |
| Linting at the lowest priority beside the untimed tests too | It would have saved three minutes. But a relay's store and queries run at a low priority and preempt nobody. In a run on a crowded machine the tests took up to four times as long, and two failed because `apply` got no answer. |
| One core for each untimed test | Relays and `run` choose their threads by the cores that they see, so the tests would have tested another shape. |
| A PID namespace for each test | Every test would have the same small process ids, which names in `/run/netns` and `/tmp` are made from. A subreaper finds the same orphans, and needs no privilege. |
| `-Wno-maybe-uninitialized` | All the warnings were GCC 12 misreading a move of an `InlinedVector` or a map. But the warning is sometimes right, so the places were rewritten. |
| A header that wraps Abseil's in a pragma (87f1beb9) | It worked only where no other header of Abseil's came first. |

The gate's lint can miss a finding that a header's change causes in a source that has not changed. `make ci-full` reads those.

## A planted hang

A script that slept for ever, and had started a daemon, was ended at its limit. The log had its stack and the list of its processes, the daemon was gone, the other
steps still ran, and the last lines named it. We tried that with a limit of 3 s; the real ones are 5 to 10 minutes.

## Settings and counters

`car.h` and `relay.h` included the lists of counters, and `car::Policy` was a member of three widely included structs. The headers now only declare
them, and those structs hold a `Boxed<Policy>`. These are the objects that an edit rebuilds, weighted by their seconds in one build on a busy machine.

| a new | before | after |
| --- | --- | --- |
| setting of a car | 166 objects, 2,376 s | 75 objects, 1,014 s |
| counter of a car | 128 objects, 1,842 s | 69 objects, 1,029 s |
| counter of a relay | 76 objects, 1,034 s | 33 objects, 538 s |

Half of what is left is the core itself, whose `Context` holds both by value because every packet reads them.

## The first whole runs

| commit | machine | minutes | what failed |
| --- | --- | --- | --- |
| 03c66a9a | cold, with a load of over 100 | 32 | two findings of the linter, a skip, and five real-time tests, of which two had missed the lost view's new colour |
| 8f86e92c | warm, and shared during the timed tests | 15 | two findings of the linters, two seeds of the search, both tests of the alerts, and two scenes |
| d108252a | warm and quiet, but the host took up to a fifth of its time | 14 | `outside.promises` |
| 02770226 | the same, and that test ran alone | 15 | `outside.promises` |

That test measured 10,495 stalls of its processors, of up to 56 ms. The late and missing frames that it listed lay in them, and one new stream spent 8.3% in its first 0.4 s, which was not traced.
It had passed in the second run, where it happened to come last and ran alone. So we made it run alone, with the same limits, and that was a wrong guess.
Alone it measured 15,176 stalls, and failed again. They came in bursts on all its processors at once, and at other times in each run, which points to the host's other tenants.
One more run, made to tell the causes apart, had 7,131 stalls and one frame missing amid them. We did not run 0.7.0 beside it.

One violation may be the product's. In the fourth run, relays were still catching up 6 s after the last faults, so no sure bill came in time. It did not recur in that extra run.
The window for copies now follows the delay, and stalls may close it. That was not traced.

## The next runs

| commit | machine | minutes | what failed |
| --- | --- | --- | --- |
| 7a2c95e1 | a cold cache of the linter, and a load of 150 | 35, of which 21 were lint | three simulated tests and six real-time ones. Four of those had not followed the veil, and one was the load |
| 150014cd | warm and quiet | 15 | one finding of the linter, one simulated test, the plan, the demo's page and `outside.promises` |
| 6337b9db | warm and quiet | 13 | nothing |

This time `outside.promises` had found a real fault, in [dimming passed-through video](flashes.md#video-that-is-passed-through). It passes without having the machine to itself.
Nobody had run `make check` whole before a merge, because eight authors shared 32 cores. Most failures were in tests of one area that another's change had reached.

`make ci-full` was begun from cold caches beside that work, and stopped after 32 minutes. It had built for the sanitizers without a warning, and about 600 tests had passed. Thirteen long ones had run out of time, at a small share of the cores.
It took 12 to 24 cores throughout, and nothing could be merged meanwhile. It needs a machine to itself.

## With day files, and the archive

| commit | machine | minutes | what failed |
| --- | --- | --- | --- |
| 96ee2530 | warm, and shared until the real-time tests | 19 | one seed of the search, and one test of the console |
| ba965d30 | warm and nearly quiet | 16 | a report's scene, where streams that began together skipped pictures, and `test_dates` |
| bf7610a6 | other programs had used up the process ids | | the build |
| b857e13f | warm and quiet | 14 | nothing |

`test_dates` was the test's fault. It took its first bill for the day's total, and a bill now ends before the relays have saved their replies to the cars' last reports. It now waits for the bill to equal the relays' own count. Two readers found that as strict.

`make ci-full` ran on fabad1ac, beside eight authors. Under the sanitizers 3,859 tests in virtual time passed and none reported an error, but six ran out of time, and then the step did. The ARM64 and ThreadSanitizer builds compiled. It was stopped there, after 35 minutes.

## Planted hangs and bugs, on 0.8.0

With the real limits, a C++ test that sleeps for ever ended the step after 481 s, and a real-time one that had started a daemon after 302 s. The last lines named both tests, and the daemon was gone.

The search caught all 13 of its planted bugs: eleven within 50 seeds, one within 150 and one within 350. The ledger's tests caught all 15 of theirs. Both ran on the code as it was before the last fixes.
One patch no longer applied, and nobody had noticed, since neither script is in CI. `.ci/lint` now checks that each applies.

## What the first whole `make ci-full` found

It ran on 35a9f257, under a load of 100 to 370 from other work. No sanitizer reported anything in 4,108 tests in virtual time, 43 untimed programs and 39 timed ones, after which we stopped it.

| what failed | why | what we did |
| --- | --- | --- |
| six simulated tests ran out of time | two of them judge 30 and 60 seeds in turn, and three began last | seeds are judged on four threads, and the long tests start first |
| the tests on ARM64 ran out of time | they had grown to about 1,500 CPU-seconds natively, and QEMU is up to twenty times slower | see below |
| five tests on ARM64 aborted | QEMU 7.2 fails when a child starts a thread and its parent had some | a process runs only one suite, which cures one of them; the conversion's six are left out |
| one test on ARM64 gave 150 bytes, where it asks for under 150 | it drew two numbers in one call's arguments, and the compilers chose other orders | it draws in x86's order. The bound stands, and has no margin |
| four real-time programs | one was a race in the product, as below. The others were the load, by their messages, which was not proved | |

The emulated step now leaves out each test that takes over a second of CPU time natively. It runs 2,160 of 2,388 tests, in 4,400 CPU-seconds. **That is looser than 0.7.0,** which left out four named kinds.
A list of names lost: the time is spread over some forty suites, and such a list had already gone stale once. The price is that the border moves a little with the machine.

## The runs of the release

| commit | machine | minutes | what failed |
| --- | --- | --- | --- |
| fea92253 | warm, and shared until the real-time tests | 18 | `.ci/installed`, which found the package of 0.7.0 beside the new one |
| 192bf783 | warm and quiet | 15 | `test_xdp`, `outside.rejoins` and `test_slow_computer` |

None of those three had to do with the last changes, and each had a cause.

- **`test_xdp` had found a race in the product.** The XDP program read the machine's addresses before anything listened for changes, so an address that came between the two was missed. The relay then took everything in through the kernel.
  In 16 runs side by side, five counted about half of their datagrams; after the fix, none of 24 did. We first blamed the test, and a neighbour that was not yet known. The same failure under the sanitizers, an hour earlier, had been put down to the load.
- **`outside.rejoins` could not read a dimmed picture.** A view came back for the third time in 894 ms, and was rightly dimmed for a second. The check now reads dimmed labels, but only in the second after a lost view.
- **`test_slow_computer` passed only when the computer stalled.** Its 20 Mbps did not fit the channel, which reduced the frames first. It took 0.4 to 5 s to pass, and with a smaller picture mostly never did, which refuted our guess that frames were late.
  Its sender now has a radio with room, and it passes within about a second.

The next run, on 31bfdd1a, passed in 14 minutes. Five passes in a row were not reached.

**`make ci-full` has not passed in one go.** It needs about 45 minutes of the whole machine. These parts of it ran on 31bfdd1a, side by side, at a load of up to 110.

| part | result |
| --- | --- |
| `make races` | It passed. |
| the tests on ARM64 | They passed. |
| tests in virtual time, under ASan and UBSan | About 300 long ones passed, and then all of the ledger's, the relay's, the console's and the processes'. The rest were not run. |
| the untimed programs, under those | 45 passed, one was skipped, and `test_bills` failed: a car behind a slow uplink was billed 300 bytes too many. That is not traced. No sanitizer reported anything. |
| the timed programs, under those | They were not run. |
| the static analyser | 984 of 1,087 sources passed before we stopped it. It refuses a `double` as a loop's counter in `src/lab/run/flood_port.cpp`, which is harmless there, and is not mended. |
