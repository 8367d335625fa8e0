# A `chgrp` at each start made a relay look like a copy

**Found by** a model that tested from outside. It is platforms-1.

**How it showed.** Under Kubernetes' `fsGroup`, one lost disk and a power cut left every open day in doubt, inside the cover.

**Cause.** A copy was known by files' times of change, which any change of owner or rights also sets.

**Options.** The hard case is `cp -a old/. data`, which keeps each file's number and birth. By `stat` it is the same as `chown -R`.

| option | why it lost |
| --- | --- |
| A setting for such platforms | It must hold by default. |
| The count of commits in a file's name, renamed each second | A copy of a running relay would meet files that vanish. |
| A symbolic link or a FIFO, which no tool can write into | Common copying code fails on both. |
| Extended attributes | `cp -a` puts those back too. |
| **Room set aside beyond a file's end** | It won. Truncation frees it, no tool copies it, and no change of rights touches it. |

**Fix.** `folder-reach` changes every second, so a tool that puts a folder back must write it or leave it. If it leaves it, the ledger has too few commits. If it writes it, the file has a new birth or has lost its room.

**A wrong guess.** We thought that times of change could go altogether. Two tests put back only the log, by less than the second that the count lags. So one use stays: the log alone was touched, and has the rights that it had.

**A mistake.** Our first version ignored a mark of 0.7.0, so a copy from before an upgrade that was put back beside an empty disk gave a sure bill that was low. A model that tested from outside found that.
Such a mark is now judged as 0.7.0 judged it. So a change of rights still raises a suspicion at the first start after the upgrade, until that relay has caught up.

**Test.** `FolderMark.*` has seven ways of setting rights and eight of putting a folder back.

**Cost.** 64 kB. On a filesystem that sets no room aside, such as ZFS, `cp -a` over the same files leaves no sign. That matters only past the cover, while a false suspicion broke the promise within it.
