# Bills: use the evidence that is there

Four seeds of the search and two known issues gave wrong bills. In all but one, a count or a sign of a drop existed and was not used. This adds to
[stamps-as-evidence.md](stamps-as-evidence.md) and [counts-until-saved.md](counts-until-saved.md).

| how we knew | cause | change | bytes wrong, before and after |
| --- | --- | --- | --- |
| Seed 991000178 | Two `slow_disk` faults of 607 and 893 ms overlapped. The lab adds them, but the checker judged each alone, and so took the relay to have had a second's reach to its disk. | The checker adds them too. | 3,381 lost downlinks, now set aside as with one fault of 1,500 ms |
| Seed 991002725 | A thin stream's last question came 0.9 s after a depositor's last word, and a deposit waited for 1.6 s of silence. | Such a stream hands it in after one missed repeat. | 208, 0 |
| Seed 883002785 | The deposit did not fit beside the bytes kept for a revocation, though the fleet had none. | It may use them. If the fleet has records, the two take turns. | 230, 0 |
| Seed 883001907 | An attach was held over midnight, and reached a relay with a wrong clock 2 ms after its start. The answer's day was fixed then. | The answer is dated as it is sent, also by the run's later attaches. | 145 on the wrong day, 0 |
| A lone viewer | Its tries reached sound relays for 4 s, and told each only of its own leg. | While no relay answers, a try also has the other leg of which that relay has been told least. That costs 2 to 5 bytes. | 1,090, under 200 |
| A full receive buffer | Stamps wait in the same buffer as arrivals. | Billed datagrams leave by a second socket on the same port, to which nothing arrives. | one datagram in the test, 0 |
| A replaced queue, with no stamps | The kernel's news of the old queue has its count of packets sent. | Ours that entered it, less that count, were never sent. | 8 datagrams in the test, 0 |

## Wrong guesses, and what we did not build

- Seed 991000178 passed before the two-relay path, so we suspected that. The path only changed how many downlinks fell into those 1.5 s.
- We reckoned that the thinnest purse could never pay for a deposit. It did, one question later. Both deposits were late, and not lost: a run can still end
  while a keeper holds one, and the checker does not see what keepers hold.
- The other leg first went as a report of one entry (the commit "Tell relays of counts that only waited in a car"). Its 10 bytes took a try from 74 to 84, past
  its tested limit of 76, and seed 183 lost its rescues. It is now a part of the try's origin.
- No socket filter can keep room for stamps, since it cannot read the buffer's fill. A connected second socket would fix its source address, and slow the
  relay's steering. One that is bound to an unused multicast group does neither.

## What stays

A driver that has omitted one stamp can omit the next, so the 60 s after that are the proved limit of such drivers. If other programs share a replaced queue, its count is only
a bound, and what it cannot rule out is billed. The radio's socket has no second one: its stamps bear on the budget, and on no bill.
