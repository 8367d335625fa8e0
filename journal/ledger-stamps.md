# Stamps are the witness

**Decision.** The operator's machine raises a counting row in each shard that it reads, and keeps the count. No backup has those rows.
This replaces the sums in `bills-seen.txt`.

**Problem.** When every disk is lost or put back, only the operator's machine can know. It kept sums of bytes, and a sum is restored by any new
bytes. So it came to keep sums by day, car, stream and leg, and to follow them through adjustments and days that were closed twice.
That was 539 lines, and 60 more that only it used, and [desk-6](bugs/desk-6-new-bytes-hid-a-loss.md) was still open. Sums also say nothing of bytes
that no bill had shown, so the usual disaster, a restore of last night's backup, gave a sure bill without today's bytes.

| option | outcome |
| --- | --- |
| Finer sums | Only the sum of every entry cannot be hidden, and that is a second ledger. Even an entry grows. |
| Keep each site's highest life and count of commits | An emptied city counts its lives from one again, and passes the old count after some restarts. |
| Each run of a relay writes a stamp of its own every second | It needs a row for each run and shard, kept for good, and constant writes to idle shards. Relays of 0.5.0 would write none. |
| The reader writes the stamp | Chosen. It is an ordinary row, so it is as safe as an entry, and relays of 0.5.0 keep it unchanged. |

Only the last was built. Its price is one small synced write for each shard that a bill reads, and that a reading credential must be allowed that write.
A bill whose stamp cannot be written is still sure, and says that later ones cannot be checked against it.

## Ways in which a stamp could hide a loss

- **Another machine raises it.** So its name has a random number from the file, the machine's id and the file's path. A copy of the file still checks
  the stamps that it inherited, and raises only its own.
- **It reaches a home that lacks the bytes.** A bill for another day may stamp a home that was cut off. So the name also has the set of homes that were
  read, and a stamp is never written back by itself.
- **It counts from a lower number again.** We had missed this one, and the seeded search found it at its 16th fresh seed. Once a loss was named, the
  next stamp went on from the relays' count. A copy from before the loss then passed for a later one, and gave a sure 0 for 50 bytes. The count now passes the file's too.
- **A restore brings it back.** So no restore copies stamps. The exception is a relay's own damaged file, in shards where the digests prove that the
  backup has exactly the rows that cannot be read.
- **A day is closed after the loss, by a machine that knows of none.** So the file also keeps the statements that it has seen stand, at 2 kB a day,
  and only those days are spared. We first kept every such statement. Two of about 400 more seeds then lost the record of a first loss in a second one,
  and a short statement became sure. Only statements that no loss touches are kept now.

The doubt stays on the machine until an operator names the last day. Recording it at once would tell the other machines sooner. But a file from
another city would then spoil a sound ledger for good.

At first the doubt ended when the stamps were back. But one old disk among new ones brings them back, and putting all the old disks back loses what the
new ones took. So a machine remembers that it has missed a stamp, unless the relays have their own record of the loss, which counts the disks that return.

## What a second engineer found

Each has a test that was seen to fail.

- **One old disk brought the stamps back to a city that had begun anew,** before any command had missed them. The bill was a sure 0 for 100 bytes.
  Homes that begin a shard which no disk holds now write a row, named by their lives, and a machine doubts a shard with one that it has not seen.
- **A pull left a stamp ahead of its entries:** stamp 102 beside no bytes at all. Storing stamps last is not enough, since the source may take an entry and
  then a stamp while it is walked. So a pull that met new stamps walks once more, and then stores them. Other pulls cost what they did.
- **A stamp went to a home that it was not named for,** when one that had been read took no write. The others now get a stamp of another name.

| way to notice a new beginning | outcome |
| --- | --- |
| Pulls never copy stamps | On paper. Disks that are replaced one by one would lose them, and a read of the old disk still finds them. |
| The old disk sees lives that the new ones never had | On paper. A disk that was properly refilled has not had them either. |
| One row with a random number and its complement | On paper. After two beginnings, a third lies between them one time in three. |
| A row for each beginning, in a write of its own | A new city of three to six missed its 100 ms. Even without waiting for that write, five sites took 150 ms against 90. |
| The same row, in the write of the disk's record | Chosen. A slower home knows it by its digest and does not fetch it, and the 100 ms hold. |

A reader's key cannot record a loss, so its machine stayed in doubt until its file was deleted. It could have followed any named loss by itself, but disks that
are put back may bring an older naming with them. So a person repeats `ledger doubt` there, which only checks that an operator has named that day.

## The old file

Sums cannot become stamps. Ignoring them would turn a doubt of 0.5.0 into a sure bill at the upgrade, and refusing to run would break every timer.
So a shard is compared with its daily sums until it has a first stamp. At first the finer sums were not read, which [dropped a doubt](bugs/tools-3-upgrade-dropped-a-doubt.md).

## What it costs a restore

A restore onto new disks no longer gives sure bills of the open days, even if no car drove after the backup. The relays, the backup and the machine's
file are the same whether one did or not. An operator who knows that none did deletes the file.

## What is left

Disks that are all put back to a moment after the last stamp are bit for bit those of a power cut at that moment. The same holds for a machine that
has never read the ledger. Nothing but a further copy of the counts, such as the cars', could tell the two apart.

## A newer disk hid a loss

Every disk was put back to before the stamp, the city ran, and a newer disk joined at a second cold start. Those disks held their shards, so they wrote no
beginning. Now each home that goes on without a majority's word writes a row with the stamps that it found. This is rule 10 of [ledger-epochs.md](ledger-epochs.md).

As written there, the rule raises needless doubts: a start from before the stamp lacks it too, and its row may spread late. So a start counts only if its home is one
of those that took the stamp. The machine has read those homes' earlier starts, and any majority that goes on without the stamp has one of them. A home that restarts
between the look and the write does not count as having taken it.

| option | outcome |
| --- | --- |
| One counter for all starts that found the same stamps | On paper. A copy from between two power cuts counts to the same number again. |
| Excuse a start by the lives that the stamp's homes named | On paper. It fails once that home has restarted again. |
| A row in a write of its own | Five and six sites missed their 300 ms after a power cut. |
| The row in the write of the disk's record | They still did: the slower homes walked down to the quicker ones' rows, and synced each. |
| The same, and fetched starts go with the record too | Chosen. The limits hold unchanged. |

The rows do grow, and without a clock they must: a start has to differ from any number of others that began from the same copy. One is at most 530 bytes for
each 37 stamps, for each home and shard. A relay that restarts beside a sound majority writes none.

Homes that begin a shard on files salvaged from damaged ones do find stamps. They wrote a beginning, which doubted a sound restore, and now write a start.

A needless doubt is still possible. A home's start must reach only homes that are not read, that home must then lose its disk, and no home that is read
may have started with the same lives.

At first a full disk went on without its row, and a newer disk could then hide the loss. A home now waits for that row (bf599af3). This costs little, since it already
had to store the others' new lives. A home for which every other has vouched writes none, so that one or two relays still answer on a full disk. Serving the row from
memory was weighed on paper, and would lose it at the next restart.

## A missing stamp doubted only its own shard

If the relays have recorded no loss for a shard that lacks a stamp, their silence about the other shards means nothing. So every shard is then in doubt. If they
have, the doubt stays with that shard, or three lost disks among 600 would spoil every car's bill.

| how one car's bill learns of it | outcome |
| --- | --- |
| It looks at every shard, or stamps every shard | Chosen in the end, to look (d7d83024). It calls every relay that has a stamp, and waits for any that is paused. |
| It also looks at the eight shards stamped last, if that was after its own | Built first, and still in 07527001. Each of those looked at the ones before it, and after a bill of the whole fleet there are none. |

With copies from different moments, the eight missed an older stamp that the fleet's bill found. Reading only the stamps of all the others took the command from 169 to 267 ms,
as medians of ten runs, with three relays on a loaded machine. It has not been timed on a large fleet. Like the fleet's bill, it passes over a shard that does not answer.

## A link to the city file

Following the link alone would have been a new bug, since links are often turned to a new folder with each release. So there are stamps beside each link and
beside the file, and a command heeds all of them.
