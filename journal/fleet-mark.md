# The fleet's mark, and why there is no format 7

**Decision.** Every ledger file, backup and archive has the fleet's first public key in a record of its own. The format goes from 6 to 8.

**Problem.** Rows merge for good, so one wrong [folder](bugs/inputs-2-another-fleets-ledger.md) or [archive](bugs/tools-5-another-fleets-archive.md) spoiled a ledger.

| mark | outcome |
| --- | --- |
| The ledger's fingerprint | On paper. It is made from site numbers, so two fleets of three sites share it. |
| A random number, drawn when the ledger begins | On paper. It is lost with the disks, which is when a restore needs it. |
| The fleet's newest key | On paper. A rotation would orphan every backup. |
| The fleet's first key | Chosen. Every city file names it, whatever has been rotated, and a car's state is marked with it too. |

**The number.** We planned format 7. But each release takes a version that is one bit from its own for damage. Given a file of version 7, a relay of 0.6.0 said that it was
damaged, renamed it `damaged-1.db` and began a new one. It should have refused to start. 8 is three bits from both 5 and 6. By the same rule, the next format must be 11.

**Cost.** A relay cannot go back to 0.6.0 on its upgraded file, and the commands of 0.6.0 cannot read a new backup or archive.
