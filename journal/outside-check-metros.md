# The check from outside of epochs, workers and two relays

This checks b7e44757, and builds of the epochs and the workers from just before they were merged. The checker wrote none of that code.
Real relays and cars ran behind a proxy that logged their datagrams, and that log was compared with the displays and the public bills.
The machine was overloaded throughout, so nothing here measures speed. The scripts are not in the repository.

## What held

In a mixed run, a car or a relay that had not yet been upgraded started as 0.5.0 with a chance of 2 in 5.

| promise | what was run | result |
| --- | --- | --- |
| Frames are in order, whole and fresh. Repairs cross once and in time. The cap is 8%. Failover takes 2 s. | Seeds 7406 and 7407 (mixed), with 207 faults and handoffs | The worst window was 7.27%, and the longest wait 1,141 ms. All 6,913,963 bytes were billed. See below for one complaint. |
| What is acknowledged is billed once, no sure total falls, and no closed day changes. | Seeds 7301 to 7303, 7305 and 7405 (mixed): overlapping changes of sites, healing and twins, with kills, cuts, and old and empty disks | No violation in 219 sure bills. Three final bills were exact. That of 7405, whose cars were killed, was 0.12% short, and that of 7302 is find 5. |
| A bill is whole within the cover, and unsure past it. | About 25 scenes, such as replacing every site, healing three pairs of deaths in turn, partial closes, and an upgrade under load | They held, but for the finds. |
| A relay that is reloaded or stopped loses no count. | 14 reloads and stops with 0 to 16 workers, while a quarter of the downlinks were lost | Exact, at 332,079 bytes. |
| A revoked member is shut out. | Seed 7403, of thefts, renewals and rotations | No complaint, so it missed find 1. |

## Finds

1. **A revoked viewer keeps the picture.** Revoke a sender's only viewer, and give only the relays the new file. With two relays, a sender
   asked for revocations only where a viewer's echo had come, and a revoked viewer has none.
2. **Disks that return are taken for another ledger's.** Add a site, start every relay on an empty folder, and bring two old disks back.
   No relay caught up, and the manual said to empty those disks. 2ccd703e mends that. It is still open if the sites change once more
   before a disk returns, and `test_refounding.py` has the expected failure.
3. **A sure bill of nothing.** With every old relay down, add new sites, and retire and revoke the old. The new ones began a second ledger,
   which a machine without stamps believed. 2ccd703e mends that.
4. **A change never ends after two new disks were full.** A failed write of the record was not repeated. That was mended before the merge.
5. **The manual stranded cars.** It stopped retired relays before cars had the new file. One convoy then knew no living site, and the bill was 1% short.
   2ccd703e reorders the steps.
6. **A partial bill names living sites as cut off.** With four of nine relays dead, it named all nine. Its figures were right.

## What was the rig's or the machine's

- Seeds 7405 and 7407 first failed because the rig started 0.5.0 on a file of format 6, which it rightly refuses. Seed 7406 first ran out of time.
  The table gives their second runs.
- Seed 7407 reports repairs that nobody asked for: 32 datagrams at first, and then 4. For those 4 the log does hold the request, ahead of the frame,
  where the checker does not look. The 32 were not traced.

Power cuts on separate machines, real modems and fleets of more than a dozen relays were not tried.
