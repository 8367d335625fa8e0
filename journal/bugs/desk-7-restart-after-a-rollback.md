# A restart hid three rolled-back disks

**Found by** a model that tested from outside, as desk-7.

**How it showed.** Three disks were put back. They served cars while they waited for the other two, and were restarted once. A bill was then sure and 0.

**Cause.** A disk's stamp is its last caught-up life and its count of commits. A life that had not caught up went on raising that count under the old life's name.

**Fix.** The disk keeps the stamp with which it was first found, until it has caught up again.

**Cost.** Sixteen bytes in the disk's record.

**Test.** `PutBackDisks.AreFoundOutThoughTheyWriteAndRestartBeforeAWitnessIsBack`.
