# A relay that started on a read-only disk never saved again

**Found by** a model that tested from outside. It is specs-6.

**How it showed.** After a crash, a relay started while its disk was read-only. A minute after the disk was mended, it still called it failing.

**Cause.** SQLite silently opens for reading what it may not write, and the relay kept that connection.

**Fix.** Such a connection is refused, so each batch opens the file anew until it can be written.

**Test.** `test_a_relay_that_started_on_a_read_only_disk_saves_once_it_can`, which fails on 0.6.0. The finder's case and its control hold.

**Cost.** Such a relay may answer no queries while its disk is read-only.
