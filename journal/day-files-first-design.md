# A closed day is a file: the first design

**Status.** [A simpler design](day-files.md) was built in place of this one, with much the same file. This one is kept for its trial, its models (`tests/model/days.pml` and `erasure.pml`),
and the two parts that are still not built: [the verdict](#sure-or-not-once) and [erasure](#retention-and-erasure). "Today" is 0.7.0, and figures marked *calculated* were not run.

**Decision.** One home packs a shard's day into one file, and the day's ballot names the file's hash. The hash covers each car's detail through a hash of its own, so detail can be
erased without a new hash or a new agreement. Replication of open days stays as it is.

## The problem

Closed days are 99% of the ledger's bytes and never change, but they go through the machinery for counters that do. They are rows of about 530 bytes, read from three homes and compared,
and copied one datagram at a time. A row cannot show that its neighbours are missing, so each bill also weighs whole statements. These figures are of 0.7.0, calculated from whole shards
for 400,000 cars with 548 days on 30 relays that are 40 to 80 ms apart.

| | 0.7.0 | limit | expected of this design, calculated |
| --- | --- | --- | --- |
| a new or emptied site votes after | 13 hours | 2 minutes | about 35 s on today, and 70 s on all open days |
| its history comes at | 2.3 MB/s | 80% of one TCP connection | 36 MB/s on each of several; 100 GB in under 47 minutes |
| the daily backup moves | 1.8 TB | 1.5 times what is new | 1.1 from the relays, but [2.1 to object storage](#backups) |
| closing a day | over 11 minutes, unsure | 60 s, with bills sure | 10 to 15 s |
| a month by car, and by site | 96 and 540 CPU-s, 1 GB | 10 CPU-s, 300 MB | 2.9 and 0.1 CPU-s, and the printing |
| one car's month | 35 MB; 200 at four million cars | 30 MB, a few round trips | under 1 ms at the home, at either size |

## The file

A relay keeps `days/SHARD/DAY-HASH.day`. It writes a file under another name, syncs it, renames it and syncs the folder. Numbers are varints, and figures are in the form of `put_figures`.

| part | what it holds | its hash is in | bytes, 1,625 cars | 15,599 cars |
| --- | --- | --- | ---: | ---: |
| head | a magic word, the version and the head's length; the fleet's mark, shard, day and ballot; when it was made and its `basis`; [the verdict](#sure-or-not-once); the orders of erasure that it completes; for each page its first car, and the offsets and hashes of its parts | the ballot row | 808 | 5,979 |
| sites | one line for each site | the head | 1,208 | 1,393 |
| totals | one line for each car, in pages of 256 cars | the head, by page | 41,112 | 394,638 |
| index | for each car its number, and the length and 16-byte hash of each of its records, in the same pages | the head, by page | 57,293 | 548,220 |
| places | for each car a salt, and its lines by site, with the adjustments, which name streams | the index | 128,808 | 1,235,586 |
| legs | for each car `pack_legs` of its entries, and then the late entries behind its adjustments | the index | 4,201,926 | 36,961,250 |

The first three parts are the **statement**, which is 1% of the file and is kept for good. The rest is **detail**. The hash is OpenSSL's SHA-256, which the product already links.

- **Today's statement is not that small one.** It has a line for each car and site, which is just where the car has been. So those lines are detail here, and the two sums stand apart.
- **Any part is proved by reading the head and at most one page of the index.** A file that is cut short, altered or of another fleet fails at a part that the error can name.
- **The salt is a hash of the car's legs,** taken with another prefix than the index's. Without one, a car's total and a guess for each site would give the place of a short day. Legs have random names, so nobody can guess them.
  A random salt would do as well, but this one makes the same entries give the same bytes, which backups and the conversion need.
- **The legs are not compressed again.** `zstd -3` took 0.4% off a file.
- The head also says whether any late entry in the file is undated, so that the search for one need not open every closed day.

### What the trial measured

A small program wrote 31 such files for one shard, with the product's `pack_legs`, `put_figures` and `Bill`, and read them back with every hash checked. Its head had only the pages. The cars are a model: 30 streams a day on average,
log-normally, with one taxi in a hundred, and parked one day in five. DuckDB 1.5.1 had the same lines by car, day and site in its own table, with 14 figures each, on one thread. Both gave the seeded totals.
Times are CPU time, the median of three runs (the mean of two for DuckDB's smaller last row), with the files in the page cache, on a busy AMD EPYC with SHA instructions.

| one shard | of 400,000 cars | DuckDB | of 4 million | DuckDB |
| --- | ---: | ---: | ---: | ---: |
| entries, and lines by car, day and site, in the month | 10.8 million, 121,051 | | 95.4 million, 1,158,335 | |
| a day's file | 4.4 MB | | 39.1 MB | |
| packing a day, from rows in memory (mean of 31) | 181 ms | | 1,551 ms | |
| a month by car | 11.7 ms | 8.9 ms | 146 ms | 68 ms |
| a month by site | 0.3 ms | 7.5 ms | 0.6 ms | 36 ms |
| a month by car and site | 53 ms | 23 ms | 541 ms | 187 ms |
| one car's month by day and site | 0.5 ms | | 0.6 ms | |
| checking a whole file | 5 ms | | 51 ms | |

For the whole fleet of 400,000 that is 1.1 GB a day, and 100 GB on each relay after 548 days. A month by car then takes 2.9 CPU-s beside DuckDB's 2.2, and one by car and site 13 beside 5.7. All of these are calculated.
The file is 3% smaller than the keys and payloads of today's rows, so **room is no gain**.

A month by car grew 12.5 times for 9.6 times the cars, which **misses** the limit of twelve for ten. The trial adds each line to `Bill`'s tree, which is the likely cause. The pages are sorted by car, so the
product should merge the 31 of them as streams. That also bounds its memory.

### Reading it without our program

The archive of each day has `cars.csv` and `sites.csv`, which are the statements of all 256 shards as text. They hold no detail, so no erasure touches them. The cars' file would be about 31 MB a day, or 3% of the archive.
Both of these gave the seeded total from the trial's text:

```sh
duckdb -c "select sum(up + down) from 'cars.csv'"      # or 'archive/2027-01-*/cars.csv'
sqlite3 :memory: '.import --csv cars.csv cars' 'select sum(up + down) from cars'
```

The product's files should have the columns of `ledger --format csv`, from the same writer.

## The rules

Closing:

1. **The packer drafts before it fences.** It packs and sends the file while bills go on. Then it prepares its ballot, which is the fence, and compares each car's digest with a majority's. It packs again the cars that differ.
2. **A bill reads the ballots again after the rows,** as today. If it meets a fence, it now waits for the decision.
3. **A ballot accepts a hash only once a majority has synced that file.** Receipts name the runs that their homes know, as every reply does, so a lost disk's receipt is void.
4. **The ballots are today's Disk Paxos.** A closer takes the hash that was accepted in the highest ballot, and one that is outbid decides nothing.
5. **A home drops an entry only if it holds the decided file, and that file has all that the entry counts.** What remains is late, and becomes an adjustment as today.
6. **A home discards a draft only once another file is decided.**

Catching up and reading:

7. **A home votes once it has the rows and the names of the files, drafts included. It counts as a lost disk until it has those files.**
8. **A home that lacks a file says so, and the bill asks another.** An empty day has a file too.

Erasing:

9. **An order first seals the cars' days.** A home that knows it refuses their entries, and the relay sends each again as one to be **kept**. Receipts of the two kinds are never added together. Catching up copies orders.
10. **The order takes effect with the next close that has read a sealed majority.** That close bills what was late until then, and its head names the order. Only then may a home erase.
11. **From then on a bill ignores the ordinary entries of those days, and homes delete them.** Kept entries are listed, and never billed or deleted by that order.
12. **The ballots say what is erased, and no single home does.** A home that knows an order erases from each copy that it takes, before it stores it.

### What was searched

| model | bounds | states |
| --- | --- | --- |
| `days`, rules 1 to 8 | 3 homes, one entry, one closer that may stop anywhere, and any number of disks emptied or put back, one at a time | 96,054 |
| | two closers, and no lost disk | 89,779 |
| | both at once. It takes two minutes, and is not in the tests | 24,648,104 |
| `erasure`, rules 9 to 12 | 3 homes, an old entry and a late one, lost disks as above, and old copies restored at any time | 472,145 |

The tests take about 15 s of CPU each, and demand a violation from each of these 25 variants. The counterexamples are short forms worked out from the rules, with homes a, b and c.

| rule | variant | counterexample |
| --- | --- | --- |
| 1 | `DRAFT_IS_FINAL`, `COMPARE_WITH_ONE_HOME` | A bill shows an entry that the draft lacks, and the day's total then falls. |
| 2 | `BALLOTS_ARE_READ_ONCE` | A bill shows an entry that came after the comparison. |
| 3 | `FEWER_HOLD_THE_FILE`, `RECEIPT_BEFORE_SYNC` | One lost disk, or one power cut, leaves a hash with no file. |
| 3 | `RECEIPTS_NAME_NO_RUNS` | a syncs the file, is emptied and catches up. Then b syncs it, and is the only one to have it. |
| 4 | `OWN_HASH_ANYWAY`, `OUTBID_DECIDES` | Two files stand for one day. |
| 5 | `DROP_THE_WHOLE_DAY` | An entry is acknowledged after the comparison. Dropping a day's runs at once is tempting, and is right only if what the file lacks is first written to a new run. |
| 5 | `DROP_WHEN_ACCEPTED` | The accepted file is outbid by one that lacks the entry. |
| 6 | `DISCARD_WHEN_OUTBID` | The higher ballot takes over the hash of the file that was discarded. |
| 7 | `ONLY_NAMED_FILES_ARE_FETCHED` | a and b sync the file. a is emptied, and catches up before the ballot names it. Then b is lost. |
| 7 | `WHOLE_WITHOUT_FILES` | Two disks are lost in turn, each "within the cover". |
| 8 | `MISSING_IS_EMPTY` | The bill is sure and low. |
| 9 | `SEALED_HOMES_VOTE`, `ORDERS_ARE_NOT_COPIED` | An entry is acknowledged after the close, and is then erased unbilled. |
| 9 | `RECEIPTS_ARE_MIXED` | a saves it as an ordinary entry, and b as a kept one. a erases its copy, and a bill asks a and c. |
| 10 | `ERASE_AT_ONCE`, `CLOSE_READS_UNSEALED_HOMES` | An adjustment that is due, or about to be acknowledged, is never billed. |
| 10 | `ERASE_WHEN_SEALED` | What a late entry must be compared with is gone before the close. |
| 11 | `KEPT_IS_BILLED`, `KEPT_IS_ERASED` | It is billed twice, or lost. |
| 11 | `OLD_ROWS_ARE_LISTED` | A disk from before the close brings back the day's entries, and they show as late ones. This is why kept entries are a kind of their own. |
| 12 | `ONE_HOME_IS_BELIEVED`, `COPIES_IGNORE_ORDERS` | A home that has not heard shows the detail, or an old backup refills a home that was clean. |

**The models leave out** five homes, moves between epochs, losses past the cover with their stamps and rivals, undated entries, the conversion, and whether a close ends. They take the ballots as a sound register, which `homes.pml` shows.
`erasure` takes a close and a catch-up as one step each. Its variants `KEPT_IS_BILLED`, `OLD_ROWS_ARE_LISTED` and `COPIES_IGNORE_ORDERS` show only that the bad state can be reached, and test no subtle order of events.

## The close

The operator's command checks the date as today, and writes one **order** row into each shard: the day, the time, and the stamps that this machine expects. It then only watches, and fetches the archive.
The homes do the rest. The first in the shard's order packs, and the next takes over after a few seconds of silence, as with `Mover`. So a command that dies leaves no day half closed, and a query still does no irreversible work.

The packer runs today's `close_days` with other steps under it. It reads its own runs in key order, and asks the other homes only for digests, with the rows of the cars that differ (`list_car_days`, `merge_rows`).
It judges late entries against its own files. It sends the draft over the TLS port. After the fence it sends only the new head, the pages and the changed records, from which each home builds the file.
The fence then lasts about six round trips and two syncs, or half a second when far. A bill waits for it for up to 10 s, and is unsure only after that. Days of one shard close in turn, which keeps today's claim on undated entries.

Each of 30 relays packs 8.5 shards, in 1.5 CPU-s and the time to read them, and sends 150 MB. The archive is 1.1 GB, which takes 9 s at 1 Gbit/s. At four million cars it is 10 GB, and the operator's link decides.
Relays may today only `deliver` to each other's TLS port. They must be let ask about shards of which they are homes, or are about to be.

## Bills

A bill reads the ballots from a majority, and then asks one home for the lines of all its closed days, naming their hashes. The home checks what it reads, adds up the days, and sends each line once.
Today it sends a line for each car and day. Open days and the adjustments that are due are read as today, side by side with that. One car's month is then the handshake, the ballots, the lines, and the ballots again with the stamp.

Two costs are outside the files, and must go in the same step. Each shard's ballots are read whole, many times: 140 MB for one day's bill after 548 days. Homes should give a digest of them, and only one the rows.
And 0.7.0's command loads all of `credentials.csv`, which alone takes 166 MB at 400,000 cars.

## Sure or not, once

Today each machine works out at each bill whether a statement was made before or after each loss. It has no good evidence, and the known issues are the cases in which it must guess.

The head now has the verdict. The packer writes it after the fence, and it is **sure** if no recorded loss touches the day and the shard has the stamps that the order expects. Otherwise it is **a lower bound**, with the losses. The order of a machine that misses
a stamp in any shard, or has no `stamps-seen`, says so in all. No loss that is recorded later touches a day that has a file.

One witness is not enough for the promise that no unsure bill becomes sure and low. A second machine can see a late entry after the closer's last stamp, and all disks can then go back to between the two. So the head also keeps the stamps
that the packer found, as `FoundStamps` does now. A machine notes the highest stamp that it raised while each day was open, and doubts the day if any shard's head lacks that. This compares two things that never change, so no later loss can alter the answer.

An operator then has one procedure after a disaster: restore the archive, run `recover` if a site is gone, and name the last day in doubt. The order of the three no longer matters to closed days.
A day that is decided twice past the cover keeps today's rule: the later file stands, and the other's legs are read as late entries.

| known issue | expected, by reading only |
| --- | --- |
| ferret-5, wren-10, and the rest of ferret-1 | They end, since a machine needs no memory of having seen the day closed. |
| lapwing-3 and 8, lapwing-5, lapwing-7 | They end, since neither a later loss nor a clock reaches a file. |
| wren-8 | It ends for days that have a verdict. |
| the rest of cobalt-1 | It stays for converted days, which take the verdict that today's rules give at the conversion. |
| lapwing-2, vault-3, and those of retiring, restarts and new fleets | They stay. They are about open days. |

That is seven rows of the known issues. **This section is the least sure, and has no model yet.** The case to fear is a rollback in the middle of a close, which leaves some shards' files from before it and some from after.

## Catching up, moving and scrubbing

An empty home pulls the ballots, orders and other small rows as today. Open days are 7 MB each for a shard even as datagrams, which would take 280 s for a relay's 43 shards. So it fetches each as a draft over TLS, merges that, and lets `Puller` find the rest.
It takes today first, and votes on each day once it has caught up on it, which is `homes.pml`'s rule for each row. The store then sets the time: 0.7.0's saved 400,000 entries a second, and a relay has 13 million for each day. [Sorted runs](sorted-runs.md) should be quicker, since a copy makes one run.

Then it fetches files, newest first, from several homes at once, resuming by offset and checking as it goes. `/ready` means that it votes. `status` and `lost_disks` count it as lost until it has every file, so an operator is never told too early that the next disk may go.
A move copies files in its leisurely first step, and a new home is `filled` only once it has all that a sealed majority names. Old homes delete files when they delete rows today.

Each home checks all its files once a month, which is 40 kB/s and two CPU-minutes. A file that fails, there or in a bill, is set aside and fetched again, and counts as lacking meanwhile. One bad sector then costs 4 MB, and no longer the whole `ledger.db`.

## Backups

```
archive/fleet                    the fleet's mark
archive/2027-01-05/000.day ...   256 files, with cars.csv and sites.csv
archive/2027-01-05/closed        their hashes and ballot rows. It is written last, and without it the day is not there
archive/open/TIME/               drafts of the open days, late and kept entries, orders, losses and standings
```

The archive and the backup become one folder. `ledger backup FOLDER` fetches each file that the folder lacks from one home, and writes a new `open`, whose drafts a packer has compared with a majority. It keeps the last few.
A closed file is built from yesterday's draft and the records whose hashes differ, so each entry leaves the relays once. With the index and the first hours of today that is about 1.1 times what is new.
`restore` copies and checks files, and merges the rest as today. It and `--backup` read only what they need. The files of every released format can still be restored and read.

`--to REMOTE` then runs `rclone copy`, with each `closed` in a second pass. It is never `sync`, with which an emptied folder would empty the bucket. rclone sends whole files, so a day goes once as a draft and once closed.
**That is 2.1 times what is new, and misses the limit,** if the limit is read to cover this leg. The mend is to store a closed day as its draft and a small patch, at the price of a second form in the archive. Measure first.

## Retention and erasure

`ledger erase --car 17 --until DAY` and `ledger erase --older-than MONTHS` write an order: a car or all cars, and a last day, which must be closed. Orders only grow, so they are ordinary rows. Nothing is erased without one.
The date of the second needs the same agreement of clocks as a close. The command says that the order takes effect at the next close, and `status` names the relays and archives that have yet to carry it out.

Retention cuts the file off after its statement. A car's erasure overwrites its two records with zeros. Both keep the hash, and are repeated after a crash. Zeros or a short file with no order behind them are damage.
An adjustment's lines and entries lie in a later day's file, and go only when an order reaches that day, so the command names any such day. An undated entry of a car with an erased day cannot be
compared with all that was closed, and is kept too.

A bill by car, by site or by day is unchanged. One by stream, or by car and site together, gives an erased car's total on a line that says `erased`. Kept entries are listed with their bytes beside the bill, for a person to judge. A car's ordinary repeat is among them.

Backups carry the orders, and each machine notes them in `stamps-seen`. `backup` erases in its folder before it uploads, and `restore` erases as it copies. These limits remain, and belong in the manual:

- **Subtraction undoes one car's erasure in part.** The sites' totals, less the other cars' lines, give the sites and days of a car that is the only one erased in its shard. Streams stay unknown. Only moving its bytes out of the sites' totals would stop that,
  and the promise that no total falls forbids it. Retention ends the leak.
- A copy that the command cannot reach keeps its detail, as does a bucket that keeps old versions. If every disk, every later backup and every `stamps-seen` are lost, nothing knows the order.
- One car's erasure uploads its shard's files again, which is 2.4 GB for 548 days. Gather sold cars into one order a month; with one in every shard, that is the whole archive.
- `LedgerFile::without_zeroing` leaves old entries in free pages when runs are merged. Erasure must clear those, the log, the outboxes and any `damaged-N.db` too. Its test should search the folder's bytes for a stream's id.

## The conversion

The released formats are 1 to 6 and 8. If 11 has been released by then, take 16. A release takes a number that is one bit from its own for damage, and 12 to 15 are each one bit from 5, 6, 8 or 11. `open_schema` already brings each to one set of rows, so there is one converter, from rows.

1. The relay checks that the disk has room for a second copy, and otherwise refuses with the figure, and changes nothing.
2. It writes a new `ledger.db` with everything but the packed sections, and keeps the old one, unchanged, as `converting.db`. A marker that is synced first says how to finish the two renames. It can now catch up and vote.
3. It turns each statement's rows into a file, newest first. The legs' bytes are copied as they are. The lines are the old statement's, never worked out again, so that bills are equal to the byte. Until then it lacks that day, by rule 8.
4. **No single disk need have a whole statement,** since each batch of its rows went to some majority. But the union of any majority is the whole, and packing is repeatable. So if a majority have the same hash, a row names it, with no ballot. If not, a packer joins a majority's
   files and sends the result, by rule 3. The manifest's weight is checked there, for the last time. Such a head has nothing that differs between homes, so a converted day's verdict is in that row.
5. Once it has every named file, it deletes `converting.db`. After a power cut it goes on with the days that have none.

Releases before 0.4.0 dropped entries, and restoring an archive brings them back, so the legs of those days differ between homes and can grow. They stay out of the named file. They go into **supplements**, which are files without a statement, each named by a row of its own.
A rival is kept in the same way. Old backups and archives pass through the same converter when they are read. The fixtures are `tests/ledger/version-1` to `6`, and `tests/programs/version-8`.

## What it replaces

| today, in `src/ledger` | lines | afterwards |
| --- | ---: | --- |
| `query/manifests` | 99 | one check in the converter |
| `query/packing`, and the packed sections of `rows` and of the store's `closed` tables | 132, and more | their reader moves to the converter; the writer goes |
| `closing/sweeper` | 131 | rule 5, over the runs of one day |
| `closing/closer`'s `write_statement`, and `sqlite/close`'s retries | about 150 | the packer. The ballots stay |
| `query/sections`, `sqlite/archives`, and most of `sqlite/backup` | about 450 | the archive's folder |
| `billing/sliced_bill` | 177 | stays for open days and for bills by stream |
| in `query/losses`, `found_stamps` and `doubts`, and `billing/stamps_seen` and `old_sums`: all that asks which came first | some of 1,542 | the verdict. The converter needs today's rule once, so less goes than was hoped |
| `query/late_entries` and `closed_entries` | 638 | stay, and read a car's records where they read packed rows |

## The options that lost

None was built, but for the trial of the third.

| option | why it lost |
| --- | --- |
| Keep rows, and move them over TLS in bulk | It mends the catching up alone. Bills still weigh and compare, and nothing can be erased without changing every digest. |
| The file is SQLite or Parquet | Neither keeps its hash when a car is erased. Parquet needs a large library, and was 132 MB where our packing was 120. |
| The file begins with CSV in a zstd frame, with the rest in a skippable frame | It works: DuckDB and `zstd -d` read such a file as it is. But a month would be 7,936 files to them, the text is three times the bytes for our own bills to parse, and it needs a new library. |
| One hash over the whole file | One car's month would check 1.2 GB at four million cars. Each erasure would need a new agreement for each day, and an old disk's file would look damaged. |
| Encrypt each car's detail, and erase its key | Archives would never be rewritten, which suits storage that cannot be. But the keys need a ledger that forgets, old disks have them too, and losing them loses all detail. Turn to it if the uploads hurt. |
| Every home packs for itself | No file travels if all agree. It takes five times the CPU, and any difference, or two releases side by side, needs the sending anyway. |
| Fence first and then pack, as today | It is simpler by one comparison, but bills wait for all of the packing and sending. |
| No fence, and a day's total may fall as an entry becomes the next day's adjustment | It breaks the ledger's promise. |
| Keep a fingerprint of each erased entry, to judge late ones | A late entry has other totals than its closed copy, so the totals must be kept too, and that is the detail. |
| One file for the fleet's day | No relay holds it, and one shard without a majority would stop every close. |

## The order of work

Two engineers, A and B, can share it. Each step lands with the tests green, and leaves no code that nothing uses. A closed day has two forms only from step 3 to step 5, and no release may come between those.

| step | who | what lands | its proof |
| --- | --- | --- | --- |
| 1 | A | `ledger/days`: the writer and reader, with no I/O of their own. The archive becomes a folder of files and CSV, made by the converter from today's rows. `--backup` reads it | every byte flipped, every cut and another fleet's mark are refused; bills from each released archive are equal; `sqlite3` reads the statement |
| 2 | B | Bulk transfer on the TLS port, and the same in `sim` and `ModelCity`. Its first use is an empty home's open days, with voting by day | the time to vote, far, at both sizes |
| 3 | A | The store keeps files, and the simulated disk loses unsynced ones. Today's closer writes a file by rules 3 to 6, and bills and late entries read it by rule 8 | `ClosingModel`, with the variants above as planted bugs; a month beside DuckDB |
| 3 | B | Rule 7 in `Recovery`, `lost_disks`, `Mover` and `status`, and scrubbing. **It lands with A's half,** or a file would have no cover | the fault search; the rate beside one TCP connection |
| 4 | B | Incremental `backup`, `restore` from the folder, and `--to` | a whole fleet restored from SeaweedFS; bytes moved |
| 5 | A | The conversion. The packed sections, manifests and the sweeper go | each fixture with a power cut at every sync; homes that each lack another part |
| 6 | B | Homes pack on an order, and bills wait at the fence (rules 1 and 2) | the close's time, with a bill running throughout and the packer killed |
| 7 | A | The verdict, after `stamps.pml` has a close, two machines and two shards | the seven expected failures pass; no kept case becomes sure and low |
| 8 | B | Retention and erasure | the variants as planted bugs; no erased stream's id in any file |

Agree on the reader's interface and the three requests (have, get, put) before steps 1 and 2. Steps 1 to 5 bring the limits on catching up, backups and months, and are the least that can be released. Steps 6, 7 and 8 need nothing from each other,
but for step 8's next close. If time is short, leave out 7: today's rules of doubt work on files as they do on rows.

## What was mended meanwhile

A bill in slices weighed each statement of the whole shard again for each slice, so a month by site was quadratic. The slices now share what they have weighed (`WholeStatements`), and so does the search for late entries.
The last slice weighs anew, since a loss past the cover in the middle of a bill puts no closed day in doubt, and only the weighing would show it.

Five real relays on four busy cores had 31 closed days of one shard, without legs, and the other shards were empty. `ledger --month --by site` was run with 7a2c95e1 and with the mend in turn, and every total was right.

| one shard | CPU-s of the command and the relays | MB sent | the command's peak, MB |
| --- | --- | --- | --- |
| of 400,000 cars, before | 4.8, 4.5, 4.2 | 33 | 212 to 225 |
| after | 2.5, 2.4, 2.9 | 16 | 167 to 175 |
| of 4 million, before, run once | 259 | 1,838 | 2,685 |
| after | 10.3, 10.6, 10.9 | 81 | 352 to 411 |

That is linear now, and still far over the limit, which is 10 CPU-s for all 256 shards of the smaller fleet.

One car's month still weighs its whole shard once, and a month by car still holds 64 shards at a time. Only the files end those.

## Wrong guesses

- That erasure is deleting bytes. Most of its rules are about late entries, which can no longer be compared with anything, and about old disks, whose entries look just like late ones.
- That the statement could stay as it is. Its lines by site are the very thing to erase.
- That an incremental backup moves each day once. It moves it open and then closed.
- That history alone keeps a site from voting. The open days take over twice the limit by themselves.
