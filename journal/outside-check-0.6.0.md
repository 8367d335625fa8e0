# The check from outside for 0.6.0

This checks commit 80541e66, after the redesign of counting, second counts, losses and stamps, revocations, the signed city file and
readers' keys. The checker wrote none of that code. Everything ran on real processes, behind a proxy that counted the cellular bytes,
on a busy machine. The scripts are not in the repository, so each find gives its steps.

## What held

In a mixed run, each start of `sidelink car` or `sidelink relay` was of 0.5.0 with a chance of 2 in 5.

| promise | what was run | result |
| --- | --- | --- |
| Frames are in order, whole and fresh. Repairs cross once and in time. The cap is 8%. Failover takes 2 s. | Seeds 9111 to 9116, 60 s each, half mixed, with 657 faults and handoffs | No violation. The worst window was 7.61%, and the longest wait 1,356 ms. All 10,441,599 bytes were billed. |
| What is acknowledged is billed once. No sure total falls, and no closed day changes. | Seeds 9101 to 9104, 100 s each, half mixed: kills, power cuts, old, empty and full disks, twins, changes of sites | No violation in 567 sure bills. |
| Closes may be interrupted or run at once. | Seed 9106, two months | No violation, and the bill was exact. |
| A revoked member is shut out, and no other is. | Seeds 9105 and 9107 (mixed), 120 s each, of thefts, renewals and rotations | No violation. |
| A total that is told again is never billed twice, and refills a restored ledger. | Retelling into closed days, from old car disks, after a restore, and before one, also to relays of 0.5.0 | Exact to the byte. |
| An altered or unsigned city file is refused, but its revocations hold. A reader cannot close a day. | Each was tried under a running convoy. | Held. |

## Finds

1. **A sure bill is low after a loss that was seen.** Read the fleet's bill, copy the disks, drive, read `--car 1`, and put every disk
   back. The fleet's bill is in doubt, but `ledger doubt` records the loss only in car 1's shard. `--car 2` is then sure at 21,310 of
   46,172 bytes. Each shard goes by its own stamps alone. `bills-seen.txt` likewise put 2 shards in doubt when all were lost. One missing
   stamp should put every shard in doubt.
2. **Another fleet's bytes are billed again.** Give a car the keys of a new fleet, with its old number and data folder, and drive two
   days later. The new ledger's sure bill was 90,141 bytes where 3,299 were carried. The file `spares` names only the car's number.
   Without that file, and in 0.5.0, the excess is 1 to 5 kB, presumably the unacknowledged entries in `state`. Both files should name the
   fleet's root key.
3. **A relay of 0.5.0 makes a keeper drop a deposit.** Cut two cars off, destroy one's disk, and let the other drive on relays of 0.5.0
   and then on new ones. The sure bill is 844 bytes short, and exact without that first drive. The keeper takes the report's
   acknowledgement for the deposit's, which such a relay never read. A relay should say that it took the deposit.
4. **A revoked car's deposit is thrown away.** Do the same on new relays, and revoke the lost car first, as one does after a wreck. The
   sure bill is 844 bytes short. Believing the deposit would let a thief raise that car's bill, so this may be a limit for the manual.
5. **A link to the city file has stamps of its own.** After every disk was lost, a bill through a link in another folder was sure and
   low, on the machine that had the stamps. The stamps should lie beside the link's target.
6. **`city-in-use.toml` can have a stale signature.** After a relay has taken only the revocations of a refused file, a command that is
   given its copy refuses it as changed. The manual should say to run `sign-city` after taking that copy.

## No verdict

- The operators' soak (seed 9108) restores a backup onto empty disks, and then demands sure bills. The manual now rules that out, so
  its bills from then on were unsure and could not be judged. It was not changed or run again.
- `tests/outside`, seed 9120, exited 2: "at 0.067 s car 1 aired a frame of no known size". The cause was not found.
- Drops in the kernel's queues, lost carriers and revocations in thin streams were not tried.
