# Settings that 0.6.0 applied afterwards reached no car

**Found by** a model that tested from outside. It is marten-6, and came with the dating of settings.

**How it showed.** Cars kept their earlier cap, while both releases' `apply` exited 0.

**Cause.** Cars order settings by their date, and 0.6.0 signs a small count in its place.

**Fix.** A relay that has dated settings refuses undated ones, so 0.6.0's `apply` exits 1 and says why. This release's `apply` signs undated settings anew even if they are unchanged, which mends a fleet whose relays took them.

The expected failure had asked the car to take undated version 2 after dated version 1. That cannot be: after a restore it must take dated version 1 after undated version 2, and the two slips do not show which came first.

**Test.** `KeyCommands.SettingsWithoutADateAreSignedAnewAndNeverFollowDatedOnes` replaces it. The tester's script demands exit 0 of 0.6.0's `apply`, so a copy was run that lets it exit 1, with the same verdict on the cars.

**Cost.** The first `apply` after the upgrade gives the settings a new version, and every car fetches them once. From then on, 0.6.0's `apply` delivers the city file and its revocations, and exits 1 before the rest.
