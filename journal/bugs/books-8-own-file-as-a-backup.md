# A relay's own file passed for a backup

**Found by** a reading of the code, and shown on real processes.

**How it showed.** `sidelink ledger --backup` was given the `ledger.db` of a relay that had missed a drive. It printed 1,764 of 3,627 bytes, and exited 0.

**Cause.** A relay's file and a backup have one format, and nothing told them apart. A relay holds only its own shards, and may lack what a majority acknowledged without it.

**Fix.** A relay and a restore write a list of sites into the file, and no release has put one into a backup. A bill from a file that has one prints its figures, says why they may be short, and exits 1.
Such a file can still be restored.

**Cost.** That holds in a city of one relay too.

**Test.** `test_a_damaged_file_is_rebuilt_and_a_backup_outlives_every_disk`, seen to fail without the fix. The backups and archives of formats 1 to 4 still exit 0, and those releases' relays' files exit 1.
