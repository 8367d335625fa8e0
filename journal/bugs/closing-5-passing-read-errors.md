# A second of read errors stopped the ledger

**Found by** a model that tested from outside, as closing-5.

**How it showed.** Two sound files of three were given up until a restart.

**Cause.** SQLite reports EIO as a malformed file, and two tries in a row proved damage.

**Fix.** EIO is an ordinary failure until it has lasted for 20 s. A file that is then given up is taken back if it opens before it is rebuilt. We
first missed that SQLite also reads the header as it opens a file.

**Cost.** A bad sector takes 20 s longer to be rebuilt.

**Test.** `Damage.ReadsThatFailForAMomentAreNoDamage` and `Damage.AFileWhoseReadsFailForLong...`.
