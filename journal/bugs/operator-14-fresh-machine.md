# The manual's `restore` failed on a freshly installed machine

**Found by** a model that tested from outside, as operator-14.

**How it showed.** `sudo -u sidelink sidelink ledger restore ... --data /var/lib/sidelink/relay` was denied its folder. The finder also saw that the
units need `/bin/kill`.

**Cause.** Only the unit's first start made the folder, and the manual says to restore before that.

**Fix.** The package's `postinst` makes the folder, and the package depends on `procps`.

**Cost.** A car's machine gets an empty folder that it does not use.

**Test.** `.ci/installed` runs the package's `postinst` with stand-ins for the commands that change the machine, and reads its dependencies. Both
checks fail for the package of 0.4.0.
