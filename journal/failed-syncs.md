# What a relay does after a failed sync

**The problem.** What a failed sync leaves can be read until the power goes, and no later sync saves it ([specs-1](bugs/specs-1-failed-sync-then-restart.md)). A new process cannot know
that an earlier one's sync failed.

| option | why it lost or won |
| --- | --- |
| Commit once at the start, as 0.6.0 did | It saves what a killed process left dirty, but failed pages are clean. It lost 317,986 of 416,961 bytes. |
| Checkpoint the whole log at the start, as the finder suggested | Not built. It copies the failed commit into the main file while the log on the disk lacks it. A power cut in that moment leaves half a transaction, on every relay of the pool at once. |
| Copy the log to a new file | Not built. It needs free room, and the usual cause of a failed sync is that there is none. |
| Also drop the kernel's cache of the log, so that a relay that cannot write answers from what its disk has | Built, and never committed. It passed every test on the emulated disk. On real ext4, the failed blocks then gave EIO for good, also once the pool had room, and no relay became ready. A relay now answers no query until the log is written again. |
| **Write the log again in place, sync it, and only then open the file** | It won. The same bytes are written, so a cut in the middle harms nothing. |

A running relay takes the same way after a failed sync, by closing the file. That also mends the checkpoint, with no rule of its own.

The emulated disk had taken a successful sync to save everything before it, which is why no test had found this. It now keeps what a failed sync lost until those bytes are written again.
A seeded run of 148 steps of failures, restarts and checkpoints lost a save on the old code within 20 steps.

**A wrong guess.** I first read the log's last frame back after every batch, to notice a log that was put back. A log that was put back during an idle batch was then taken for the true one.
It is now read back only after a commit.
