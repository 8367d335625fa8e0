# The simulator: exact on any number of threads, and bound by memory

**Decision.** The simulator runs its partitions in windows of 1 ms, so that a seed repeats exactly on any number of threads.

**Status.** It stands.

**Problem.** The city is 17 million direct deliveries a second, for two minutes, with real cryptography. That needs every
core, yet a failing seed must repeat exactly.

**Choice.** Conservative windows. Each site, and each batch of convoys, is a partition. No hop between partitions takes
less than 1 ms, so within a 1 ms window they cannot affect each other. Letters are ordered by time, sender and the sender's
own count. The number of partitions depends on the scenario, not on the threads, and each has its own record file, so the
files are the same bytes on 1 thread and on 3; a test compares them. Rolling back optimistically was ruled out on paper:
cars hold OpenSSL contexts and cannot be copied.

A window ends when its jobs are done, not when every thread has arrived. On a shared machine, a barrier would wait for
whichever thread the kernel was not running.

**Bottlenecks, in the order met.** All figures are CPU seconds on a 32-core EPYC with a load average of 20 to 45, where one
binary's time varied by up to 50% between runs. Variants were run side by side.

| step | workload | before | after |
| --- | --- | --- | --- |
| a ledger query for one car scanned all 65,536 days; the audit now names the days | `street` | 40 s for 30 s | 38 s for 120 s |
| convoys run in strides as long as their cellular legs allow (abe60c7) | 400 convoys for 8 s | 39 | 22 |
| the heap on huge pages | the same | 22 | 17 |

- After the first fix the profile was flat: a third in OpenSSL, and no function of ours above 5%. But one convoy alone cost
  2.6 ms a simulated second, 60 cost 5 ms each, and 2,000 cost 17 ms each. It was the cache.
- A convoy need not keep step with the windows. Its legs' delays are known functions of time, so it can lag until an uplink
  of its could arrive, and lead until an unknown downlink could. Strides are then several milliseconds, and the missed and
  rescued frames came out the same. With `crowding`, convoys share airtime and keep step.
- **Wrong guess:** that strides would speed up `street` as much. Windows of 5 ms in place of 1 ms gave 7.0 s against 7.4.
  Sixty convoys stay in the cache between windows, and fall out only between frames, which no safe stride spans. Huge pages
  gave nothing measurable there either, so only runs of 600 cars or more ask for them.
- **Wrong guess:** a first trial of strides, on 4,000 cars for 4 s, showed no gain (34 s against 31). That run includes
  60 relays starting and settling, and it was within the noise. The steady workload above showed the gain twice.

## `street` at five times real time

**Problem.** `street` has to run its 120 s in 24 s on one core, and took 31 to 48 CPU-seconds, by how busy the machine was.
The virtual machine counts no cycles, and one binary took 4.4 s on one core while it took 7.0 s on another. So variants ran
at the same time, pinned to the same core, where they suffer alike. Each row is such a run of `street` for 20 s, in CPU
seconds; rows cannot be compared with each other. No step changed a byte of the records of `street` or `faults`.

| step | before | after | kept |
| --- | --- | --- | --- |
| GCM from ipsec-mb (0e491df; journal/sealing.md) | 9.1 | 7.3 | yes |
| one buffer for a frame's packets, and less scanning for each packet (6b48342) | 7.9 | 7.5 | yes |
| huge pages from 200 cars, on three cores | 5.6, 6.6, 6.7 | 5.2, 6.0, 6.1 | yes |
| link-time optimisation | 8.2 | 8.3 | no |
| mimalloc, preloaded, on two cores | 4.4, 7.0 | 4.3, 6.7 | no |
| jemalloc, likewise | 4.4, 7.0 | 4.2, 6.4 | no |

Whole runs, alternated, at a load average of 25 to 35: 23.4 and 23.4 CPU-seconds with the check, against 44.0 and 31.7
before. That only just meets the target, and a busier machine misses it: before the last step, one run took 34.

- **Wrong guess:** that a flat profile wants link-time optimisation. Most of our functions' samples sit just after their
  first load from a car or a datagram, so inlining them saves nothing.
- **Wrong, above:** huge pages do help `street`. The gain was lost in the noise until both variants shared a core.
- Another allocator gives 3 to 8%, but it would change every car and relay, and our way of asking for huge pages knows only
  glibc's heaps. These trials needed no change to the code, so they have no commit.
- What is left: sealing is 10%, key exchange and signatures 7%, libc 14%, and `Budget::room`, which walks 300 cold marks, 3%.

## The fault search: a third faster, where two and a half times was wanted

**Problem.** 200,000 seeds should take half an hour on 32 cores, which is 0.29 CPU-seconds a seed. The search had been seen to
take 0.67. The same program (5b1f9a0) later took 0.23 on the quiet machine, and 0.36 to 0.40 on the busy one. So every comparison
below ran its variants at the same time on the same cores.

**Where the time went.** The ledger took 43%: the audit's queries 16, closing days 16, and the replicas 11. Cars and their emulation
took 36%, public keys 11% (spread over both), and the checker 3%. Setting up a seed, keys included, took about 2%.

**Roofline.** No arrangement of our code can spare the sealing of every datagram, or one pass of each public-key operation. Those
are 13% of what a seed now takes, so the bound is about eight times away. The rest is the protocol, spread thin: no function of
ours has over 3.4%, and the largest 110 together have 63%.

Each row is in CPU-seconds for the 160 seeds from 7,700,000, which no change was tuned on.

| step | before | after | kept |
| --- | --- | --- | --- |
| the ledger compares keys as words, keeps closed days in a vector, and copies no answers that agree (378bfbc) | 57.5 | 52.2 | yes |
| each signature is checked, and each secret agreed, once for all parties (f1fe9ad); measured by taking it out of the final program | 46.0 | 43.1 | yes |
| that, with a car keeping its chances of runs and its list of decoded frames between frames (8f0d824), which by difference is about 3% | 52.2 | 47.7 | yes |
| keys built inline, no lock for an empty inbox, no copy for a delivery, no writer threads (6c8cda4, a8c6d3a); too small to tell apart | 47.7 | 46.0 | yes |
| a seed takes its heap at once, and its records are read once (230216b); the second reading had been 1.5% | 45.3 | 43.1 | yes |
| a fiber in place of the closer's thread (b69a8b6) | 43.1 | 41.3 | no |
| link-time and profile-guided optimisation together | 47.7 | 44.4 | no |

In all, a seed went from 0.36 to 0.27 CPU-seconds on the busy machine. The step from 46.0 to 45.3 between the fourth and fifth rows
came with the relay's faster signatures and HMAC. Each kept step left the records, summary and counters of 120 seeds the same, byte for byte.
Over 500 other seeds, the programs before and after the first four rows found the same 7 failures, with the same records.

- **Link-time and profile-guided optimisation changed the results,** of about half of the seeds. With GCC 12.2, a closer's
  generator did not advance when `Attempt::run` drew its ballot from it. Valgrind finds nothing in the ordinary build, and we saw
  nothing undefined in the source, and [it was the compiler](bugs/J33-results-changed-under-lto.md). Whoever tries these flags again must compare records. They
  also need a second build and a training run, for 7%.
- **The fiber** made no difference to how busy the cores were, so the threads had not been waiting for the scheduler, as we had guessed.
  Its gain is that of a process with one thread. AddressSanitizer warns that it may report falsely with `swapcontext`, so the fiber went.
- mimalloc, preloaded, gave 2 to 5%. Setting glibc's heap up for one short run gives as much, with no new library.
- Writing a number with one `insert`, in place of a `push_back` for each byte, took 39 ns for a header where it had taken 25.
  Reading it with one load took 10 ns in place of 12, which would not show.
- **Wrong guess:** that three hot instructions in `parse_direct`, `Sealer::seal` and `car_sent_direct`, each a load that spans narrower
  stores, were costing `street` 6%. Removing them changed nothing. They are probably only where the cache misses of the copy before them come due.
- **Wrong guess:** that the tick after each packet was a large waste. Without the work that it must do at some time anyway, it is under 4%.

What would still give a large factor is less work for each seed: fewer audits, or fewer days in the seeds that last for weeks. Both
would weaken the search, so neither was tried.

**`street`** gained little. On one core beside each other, its 120 s took 47.3 CPU-seconds before, 45.0 after, and 38.1 in release 0.2.0.
Sealing is 10%, and `Budget::room_in_windows` 6%. Half of that is asked for each receiver at the end of each frame, but remembering
the last answer gave only 1%, so the cost is probably that of fetching 300 cold marks, and not of walking them again.
