# Two whole frames that were not shown: awake cores, and the kernel's lock on links

**Decision.** Sending asks the kernel only questions that take no lock on all links. Keeping the tests' cores awake was tried, and taken out. No rule of the check changed.

**Status.** It stands.

**The failure.** On another machine, the check from outside found two of 15,035 whole frames not shown. That run had 6,546 stalls, where ours had 1,401.

## Wrong guess: the stalls

A virtual machine gives an idle core back to its host, and waits to have it again. We ran a probe that wakes each millisecond on eight cores for 20 s, and then swapped the two halves.

| the core | stalls over 1 ms |
| --- | --- |
| idle | 169 to 336 |
| with a loop at `SCHED_IDLE` | 0 to 16 |

Ordinary processes lost little by that loop. Under a light load, their 99th percentile for waking and working fell from 3.0 and 3.7 ms to 2.4 and 2.5. Under a heavy one it was 4.7 and 5.3, against 4.6 and 5.0.
So a7b3012a ran such a loop on each core of a test. We had measured it on only eight cores. With all 32 awake, two checks from outside failed, one with a lag of 87 ms, and we took it out.

That was not the cause. With 13,637 stalls, most of them injected, the rule broke only once, on the third frame of a stream. One blank was also 4 ms late. The first run on awake cores had only 427 stalls, and broke it in mid-stream.
We had been about to let the rule excuse stalls, which would have loosened it and mended nothing.

## The cause

In that record, a frame was whole with 35.6 ms left. Its viewer had sent a datagram, and then did nothing for 49 ms, while its neighbour on the same core showed two frames.
After each send, `Outflow` asked for the link's carrier with `RTM_GETLINK`, and each look at the modem used `SIOCGIFADDR`. Both take the RTNL lock, which all namespaces share.
Other tests hold it as they make and destroy their networks. In a car, a modem that resets or a container that starts would hold it too.

| option | verdict |
| --- | --- |
| run this test with no other beside it | it would hide a real bug |
| `SIOCGIFFLAGS`, or the kernel's news | no lock, but up to a second late, so datagrams to a dead link would be billed |
| ask on another thread | it suits every kernel, but each fate would wait for that thread. Not built |
| **read IPv6's list of links, and IPv4's list of addresses** | chosen. They take no lock from Linux 6.9. A link that is not listed as working is still asked about |

We then ran the check with both programs at once, while a loop made and destroyed namespaces with four bridges each. This is one run.

| | before | after |
| --- | --- | --- |
| whole frames not shown | 4 | 0 |
| frames not aired | 13 | 0 |
| cars seen asleep in `rtnl_getlink`, in 100 looks | 7 | 0 |

**The cost.** The list takes 15 µs with 3 links and 276 µs with 103, against 22 µs for the question, timed from Python. A relay among many links pays that for each batch.
Reading a queue's counts still takes the lock, which the known issues say.

## Also seen

In one run of the older program on a busy machine, bills took 5 to 45 s from the start, where they usually take one, and the check failed for want of a sure answer. We have not found why.
