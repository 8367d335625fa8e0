# Old relays are refused, and new disks are told

**Decision.** A relay does not infer what a peer or a file cannot say. It refuses the peer, converts the file, or is told.

## Relays from before 0.5.0

Their hellos say only whether a disk was lost. Five places in `Roster` and `Recovery` guessed the rest from that bit, and two guesses were still
wrong ([books-7](bugs/books-7-damaged-old-relay.md), [latch-9](bugs/latch-9-power-cut-in-a-mixed-change.md)).

Raising the version of the messages would have refused 0.5.0 too, and stopped acknowledgements during an upgrade. Hellos of 0.5.0 already have a
flag that earlier ones lack, so a site without it is named in the log and the status, and nothing that it sends counts. Queries now always use the
path for batches, which only 0.5.0 and later have.

## Their files

Two of those guesses also served files of format 4. Such a file is now given a record once, as it is opened: each site that it knew was seen with its
shards, at the lowest stamp. The ordinary count then finds emptied disks. Format 1 is converted in a temporary copy when it is only read, so tables and
logs have one format.

The packed rows of days that 0.2.0 and 0.3.0 closed stay as they are. Rows only ever merge, so a relay of 0.5.0 would copy the old ones straight back,
and what sets those days apart is entries that were dropped, which no conversion brings back.

An old archive or backup does not say which period it is of ([chest-1](bugs/chest-1-archive-answered-for-a-month.md)). It now answers from the first
day that it holds to the last. A whole backup cannot be told from a month's, so it is held to the same rule.

## A new disk in an unfinished change

Relays refuse a second change of sites until the first has finished, but a new site's disk knew of no first. It alone took the second, and its cars' bytes stalled.

| option | outcome |
| --- | --- |
| Learn of the change from catch-up, whose replies say so | A site with no shard pulls nothing, and an emptied relay could not tell the undoing from a second change. |
| Give the disk a `previous` layout | A list of 600 sites does not fit in a message. |
| Hellos give the fingerprint of the layout before | Chosen. A disk that has never been whole keeps it, and takes only that layout until it sees every site ready. |

A relay that has finished does not take it up again, or the last hello of a peer that then died would keep it from retiring that peer.
Each relay still finds out by itself that a change has finished, so two that cannot hear each other refuse the next change while the rest take it.
`status` exits 1 meanwhile. Passing "finished" on was rejected, because a change that is undone and made again has the same fingerprints. Changes need numbers for that.

## A relay with no shard

It had no peers, so it could not lack any, and was ready with its backhaul cut. It now greets the homes of one shard. Any relay is also not ready while its
cars' entries have found no majority for 2 s.
