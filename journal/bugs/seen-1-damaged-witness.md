# A damaged file of earlier bills passed for one that had seen less

**Found by** a reading of the code, and shown on real processes.

**How it showed.** `bills-seen.txt` was cut short, and the next bill exited 0 and wrote it anew. A loss of every disk would then have gone unseen.

**Cause.** The parser skipped whatever it did not understand, and nothing could show a changed digit or a missing line.

**Fix.** The first line is a SHA-256 of the rest, and each line must parse whole. A damaged file is treated as one that cannot be read, so bills exit 1 and name it. A file that
begins with the heading, as those before this fix did, is still taken without a checksum.

**Cost.** The file can no longer be edited, only moved away.

**Test.** `EarlierBills.AFileWithAnyByteChangedOrItsEndCutOffIsRefused`, seen to fail without the fix.
