# Traces could fill the disk

**Found by** reading the manual. It is J34.

**How it showed.** By reading: `record` wrote without bound. If the numbers of an RTP output could not be kept in /dev/shm, nothing said so.

**Cause.** Nothing looked at the room that was left.

**Fix.** Traces stop for the run when under a tenth of the disk, or 200 MB, is left, and the log says so. The other failure is logged too. The four
bytes in /dev/shm stay, since they must outlast the process.

**Cost.** A trace can end early.

**Test.** `Traces.LeaveATenthOfASmallDiskAndSome200MBOfALargeOne` checks the rule, but not a real disk.
