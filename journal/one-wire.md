# One wire, and an upgrade from recorded disks

**Decision.** The wire's version rose from 3 to 4, and a member of another version is refused by name. Stored data still opens. The upgrade's test begins from
the disks that 0.7.0 left, and no earlier release is built.

**Status.** It stands, and replaces [the rolling upgrade](upgrade-0.6.0.md).

**The problem.** About 800 lines in 50 files served only members of 0.5.0 and 0.6.0, and every change to a message needed a flag and a second layout. CI built both
releases to run them beside this one.

| way to test the upgrade | verdict |
| --- | --- |
| Build the last release in CI | It costs a whole build, and fails in a clone without history. The two releases no longer talk, so it would only make files. |
| Make the old files with this release | It tests nothing that a restart does not. |
| **Record a fleet of the last release that is stopped under load, with the kernel's count of its cellular bytes** | Chosen. It is 420 kB. |

The recorded cars hold 36,683 of the 592,968 bytes, which no relay had answered. The test starts this release's relays on those disks, has them refuse and name a real
uplink of 0.7.0, and starts the cars one at a time while their streams are repaired. The bill must equal the kernel's two counts to the byte.

**What the rise nearly lost.** Cars store each other's deposits as they were signed, and a deposit began with the wire's version. Every stored one would have been
refused after the upgrade, in silence. That byte is now a constant of the stored format.

**What stays.** `revocation_version` is still in the offer, the attach and the try, since it tells a car that has named no concerns that the fleet has records.
The city file still writes some data as comments. Giving those keys of their own is a change of a stored format, which is still to do.

## The split of the car

Nearly every feature had to edit `car.cpp` and `car_service.cpp`. `Car` now inherits its calls from five sides, each with its own header and source, so no caller changed.
Accessors, as in `car.sending().start()`, would have been plainer, but would have changed hundreds of lines that others were editing. The service had only three callers, so
it got accessors, and six parts that each own their state, status and metrics.

## The last of the old members' code

A second pass removed what had been left because it rebuilds everything: serving revocations by number, repeating contested ones under a new number, and the oldest release that a relay serves, which the wire's version had made unreachable.
A car's request for news lost four bytes that nothing read. Two expected failures that needed a relay of 0.5.0 or 0.6.0 went too, as did the tests of the deleted code.
What still names an earlier release in `src` reads its stored data, or explains the layout of a file.
