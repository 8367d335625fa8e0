# Moving history: catching up, backups and the close

This is the second half of [a closed day is a file](day-files.md). The first design gave files their own rules of cover. What was built keeps them as a store's form of rows, and that changed each part below.

**Decision.** Everything that moves in bulk is only a hint, and the old comparison of digests stays the proof. So a transfer that fails, lies or stops half way costs time, and cannot lower a day's cover.

## Catching up

A pull that finds whole days missing sends an **errand**: a thread fetches them from the same home over its TLS port, and the pull then compares again. Closed days come as files, and long open days as `pack_legs` of 256 cars at a time.
Moves, hand-ins and background repair use the same `Puller`, so they needed no change. The fill of a sealed shard sends no errand, since it must not queue behind hours of other shards' files.

**An emptied home votes once it has all but the closed days from a majority, and is still not caught up for any other purpose.** It answers no query, vouches for nobody, is not ready, and counts as a lost disk.
A vote only says that this disk has the entry, so it cannot hurt a majority's argument, and `lost_disks`, `Mover`, the stamps and `/ready` stay as they were. Three conditions remain:

- The disk does not hold the shard. One that did could vote, be put back, and still pass for sound, since its stamp rises only when it has caught up.
- It was seen with the shard before, or the others would count it as empty and not as lost.
- It has the sources' seals and lives, by the same listing as a full catch-up.

A site that is new to the city has no early vote. It gets each shard by a move, while the old homes go on serving, and votes on it when that shard's files have come.

| option | why it lost |
| --- | --- |
| Files beside the rows, with a shelf, named drafts and their own catch-up (d3040bb0, never compiled) | Cover would have rested on new code in five places. |
| The home also answers for open days | It would need stamps without the rows that they stand for, and a second meaning of "caught up" in every count of lost disks. With three homes and one more down, bills wait meanwhile, and entries do not. |
| It votes at once, with no rows at all | It seems safe by the same argument, but the promise is that a home catches up before it votes. |
| Voting day by day, today first | All open days together come within the limit. |

## Backups

A folder has one `backup-TIME.db` for each run, and `days/`, which they share. Such a backup is an ordinary ledger file that names files beside it, so `restore` and `--backup` needed almost nothing.

`copy_rows` asks a majority only for a digest of each car's day. The rows come from the last backup if it has them, and otherwise packed from one home. A newly closed day is packed again from the last backup's entries, with
only the cars that differ fetched, and must give the ballot's hash. So each entry leaves the relays once. Without that it would leave twice, since the timer closes a day only after it has been over for a whole day.

- **Archives stay single files.** Sharing `days/` would have been smaller, but whoever copies `PERIOD.db` off the site today would lose its days without a sign.
- **Nothing is deleted,** in the folder or the remote. A backup that is sure can still lack what a loss took, and only an older one has that.
- The option is `--upload`, since `--to` already ends a period.

## The close

The closer reads the day before it writes its ballot. Behind that fence it lists digests again, and reads only the cars that differ. A bill that meets a fence waits for up to 10 s. So does a second closer, which used to outbid the first.
At most 20,000 cars' days are fenced at once, so that the files of many shards do not share the uplink while bills wait.

The whole fleet's bill also refused any day that was closed in only some shards, which is the state for all of a close. That check is a witness to shards that have forgotten. It now gives way only if no shard has marked the day as archived, its close
began within 30 minutes, and neither the relays nor this machine know of a loss. **What remains:** a loss past the cover, in those minutes, that nothing else witnesses. The same loss on an open day was never seen either.
The console keeps the old check, since it stores closed days for good. **That exception gave a sure, low bill, and [was taken back](history-at-0.8.0.md#a-half-closed-day).**

Homes do not pack. That would save the operator's link four of the day's five crossings, and needs orders, a takeover, and the operator's stamps at the homes. A draft from one home with its own waiting (5246a868) was built at the same time, and lost because backups share this one.

## Measured

`bench/ledger/history.py`, with real relays, round trips of 60 ms, and every total checked. **Each figure is of one run, with all relays and commands on four cores of a machine whose load was about 150.** Bytes are firm, and times are upper bounds at best.
Bytes are all TCP on the link, with headers. The seeded days lack the first hours of today, which a real backup fetches twice for the cars that drove in them.

| | 43 shards of 40,000 cars, five relays | 6 shards of 400,000, three relays | 14 shards of 400,000, three relays | limit |
| --- | --- | --- | --- | --- |
| closed and open days | 6 and 2 | 8 and 1 | 1 and 2 | |
| an emptied site votes after | 5.3 s | 5.1 s | 15.4 s | 120 s |
| its closed days come at, beside one connection's 46.5 MB/s | **19.6 MB/s**, for 95 MB | 51.8, for 189 MB | **26.3**, for 53 MB | 37 |
| the daily backup moves, for a day of | 1.42 times 15.6 MB | 1.19 times 23.8 MB | | 1.5 |
| and the folder, which is uploaded, grows by | **5.5 times**, with two open days | **4.0 times** | | 1.5 |
| a close with its archive and its bill | 33 s | 31 s | | 60 s |
| bills beside it that were unsure, and the slowest | 0 of 24, 10.8 s | 0 of 25, 7.9 s | | 0 |

One of 30 relays has 43 shards, so at 400,000 cars it would vote after about 47 s (calculated). The two slow rates are of errands with 2 and 4 MB each, and that with 32 MB each passed one connection. At 548 days an errand has 200 MB or more,
which was not run. Nor was a close of all 256 shards at 400,000 cars. It sends 5.5 GB over the operator's link (calculated), which alone takes 44 s at 1 Gbit/s, so it **probably misses** its limit there.

The first column was run again later with two closed days and one open one: 3.2 s, **8.2 MB/s** for 32 MB, 1.29, **4.0**, 32 s, and 0 of 26. So a small history takes about 4 s whatever its size, which points to round trips.

A whole fleet of three relays was emptied and restored from SeaweedFS through rclone, and all 39,445 lines of its bill were the same.

**The upload misses its limit.** Each backup holds its open days as an ordinary ledger file, which takes three times the room of a packed day, and rclone sends whole files. The mend is to store those as `pack_legs` too, which would give about 2.1.

## Not built: retention and erasure

The rules in [the first design](day-files.md) were written for files that stand apart. As a form of rows, an erased record changes its day's digests, so `Puller`, a write-back and a restore would each bring it back, and the file's head would have to keep the erased
rows' digests. Rules 9 to 12 then need a filter at every way into a store, and kept entries as a new kind of row. The folder's old backups hold open days' detail too. None of that was begun.

## Wrong guesses

- That voting early needs a state between lost and sound. It needs only a second set of shards in the vote.
- That the fence was all that made bills unsure during a close. The check for half-closed days lasted far longer.
- That the upload would be 2.1 times what is new. That assumed open days were stored packed.
