# Homes change by epochs

The models are in `tests/model`, and `ctest -R '^model\.'` searches them with spin.

**Decision.** Each epoch of a shard is a small ledger with fixed homes and majorities of 2 of 3 or 3 of 5. The next epoch exists only once a majority of its
homes hold all that the last one acknowledged. So catching up need know nothing of changes.

**Problem.** A change added or retired one site, and ended only when every relay had seen every other ready. One dead relay stalled it, and nothing replaced a
dead home. `Recovery` also mixed two questions: whether a disk is old, and whether the homes have moved.

## The rules

Within an epoch, these are those of 0.5.0:

1. **A run catches up before it votes or answers.** It merges from a majority of the homes, all caught up and none its own. Failing that it makes a
   **cold start**: it merges from all the others, and starts over whenever it learns of a new run, by any way.
2. **A source stores the puller's run** before it gives any row, and passes on the runs that it knows.
3. **Every reply names the runs that its home knows.** A majority counts no reply of a run that one of them shows to be replaced.
4. **A row is shown only once a majority has it.**

Between epochs:

5. **A mover first seals a majority.** A sealed home neither votes nor answers, and a home that catches up copies the seal. Any home may be the mover, or take over.
6. **Each next home then merges from a majority that is sealed.** It has copied the shard before, at a set pace, so only the difference is left.
7. **The old homes decide one successor, of whose homes a majority are filled.** They use Paxos, and the seal is its promise.
8. **The successor names the runs that were filled.** Only those vote without catching up.

Relays learn epochs from each other's hellos, and a site refers a client that asks in the wrong one. The city file says only where shards should be.

Past the cover:

9. **A stamp never reaches a disk ahead of what it stands for.** It is written only to the homes that were read, pulled last, and never restored. This is built.
10. **Each cold start writes down the stamps that it found.** A machine doubts a shard if a start that it has not seen lacked its stamp. This is built;
    [ledger-stamps.md](ledger-stamps.md) says how it avoids needless doubts.

## What was searched

The three tests take 43 s, 45 s and 3 s, each on one core. Every search is exhaustive within its bounds.

| model | bounds | states |
| --- | --- | --- |
| `homes`, rules 1 to 4 | 3 homes and 3 restarts, each on its own disk, or on a lost one with a twin | 1,705,468 |
| | 5 homes and 2 such restarts | 3,914,327 |
| `epochs`, rules 5 to 8 | 3 homes, 2 movers with different proposals, old disks lost without limit, and new ones within the cover | 102,283 |
| | 5 homes and 1 mover, likewise | 937,304 |
| | 3 homes and 2 movers, with one old home and any unfilled new ones dying; the change must end | 100,403 |
| `stamps`, rules 9 and 10 | 3 homes, one stamp, one loss of every disk, and one disk that returns | 8,216 |

## The variants that fail

The tests demand a violation from each. Below, a, b and c are homes, and a and b have acknowledged the row unless the line says otherwise. Spin's own
trails wander, so these are short forms worked out from the rules. `tests/model/check.py homes N=3 STARTS=2 NO_CATCH_UP=1` prints a trail.

| rule | variant | counterexample |
| --- | --- | --- |
| 1 | `NO_CATCH_UP` | a is emptied, and a read asks a and c. |
| 1 | `FEWER_VOUCH`, `FEWER_IN_A_COLD_START` | The same, after a has merged from c alone. |
| 1 | `ANYONE_VOUCHES` | Two of five are emptied. One merges from the other, and from the two that never had the row. |
| 1 | `NO_STARTING_OVER`, `ONLY_PULLS_BRING_NEWS` | A run of a merges from c and pauses. Its twin catches up, and then b is emptied. The first run finishes from the empty b, and joins an earlier reply of c's. |
| 2, 3 | `SOURCE_FORGETS`, `REPLIES_NAME_NO_RUNS` | a is replaced first. Its twin and b then acknowledge, and a read asks the new a and c. |
| 4 | `NO_WRITE_BACK` | One bill shows a row that only a has, and the next asks b and c. |
| | `PAST_THE_COVER` | a and b are both emptied. |
| 5 | `SEALED_HOMES_VOTE` | The old homes acknowledge after the copy. |
| 5 | `SEALS_ARE_NOT_COPIED` | The same, once a sealed disk has been lost and refilled. |
| 5 | `SEALED_HOMES_ANSWER` | The new homes acknowledge, and a bill with an old file asks the old ones. |
| 5 | `SEAL_EVERY_HOME` | One dead home stalls the change. |
| 5 | `SEAL_NAMES_THE_HOMES` | The chosen homes die before they are filled, and the shard stays sealed for good. |
| 6 | `FILL_WHILE_SEALING` | a is sealed, is read, and loses its disk before b is sealed. a and c then acknowledge. |
| 6 | `UNSEALED_HOMES_FILL` | a votes and is sealed with b. b and c are read, and then c votes. |
| 6 | `FEWER_ARE_READ` | Only c is read. |
| 7 | `TWO_SUCCESSORS` | An operator and a healer each begin an epoch. One takes the row, and the other is read. |
| 7 | `FEWER_ARE_FILLED` | The only new home that has the copy loses its disk. |
| 8 | `ANY_FILLED_HOME_VOTES` | A new home votes, loses its disk, and is filled again by old homes that have not heard of the decision. |
| 9 | `STAMP_ANY_HOME`, `STAMPS_COME_FIRST` | c has the stamp without the row, and its copy is what survives. |
| 9 | `RESTORE_STAMPS` | A backup has the stamp, and not the row that came later. |
| 10 | `NO_ROW_FOR_A_START`, `ROW_ONLY_ON_NEW_DISKS` | All go on without the stamp, and c brings it back. The second is today's code, and has an expected failure. |

One was our own first draft: the cold start began again only for news that its own pulls brought. That holds for two restarts, and fails with a third.

| other design, weighed on paper | why it lost |
| --- | --- |
| Seven homes, fixed quorums of five, and no catching up | Three or five relays would give no sure bill while one is down. |
| Writes and reads go to both epochs during a change | Acknowledgements never wait, but changes that overlap need a majority of each epoch in the chain. |
| Decide the successor first, then seal, copy and open it, all by rows. This was modelled, at 5a93e87b | Every vote and answer had to say whether its home was open. Chosen homes that died left the shard sealed. And the model let new homes vote without rule 1, which in fact needs all of them or an open majority. |
| The city file records the first homes | A hand edit could found a second ledger. Now a ledger begins only once some relay has met every site, retired ones too, and three relays try. |
| A retired relay that is out of reach counts as a lost disk by itself, as it did | Any number may now be retired, so two slow ones and one disk that was put back unseen would lose rows. |
| One epoch for the whole fleet | A shard without a majority would stall every other. |

## What it costs

A shard acknowledges nothing between its seal and its successor. In `LongOutage`, with steps of 5 ms, a report that meets a seal waits 230 ms, where the longest wait is otherwise 125 ms.
A shard with many closed days takes a round trip for each 80 of its days' digests, which has not been measured.

That test also showed the storm. With every move announced to every fellow at once, a quiet relay's traffic rose to 6.0 times the usual. With news left to the
hellos, and one healing move a second for each relay, it is 1.9 times. We did not measure those two apart. Reports were also lost at a seal, until the acceptor sent them again.

The seeded model found one wrong guess of ours. A retired relay with an empty disk had no shards by its file, and so was ready before it had learnt which it still had.

A check from outside found another: with every old site dead and revoked, new relays began a second ledger. So one retired site always stays in the file.
It also found that old disks were turned away by a grown city that had begun again on empty ones. Such a disk now [joins](ledger-founders.md#which-ledger-a-returning-disk-joins) as a lost one, and its rows are merged.

On four busy cores, `bench/ledger/growth.py` grew 60 real relays to 200 in 46 s and 366 moves, with one dead and eight cars driving, and every bill was exact. That is one run.

Two faults that we had blamed on changes were not theirs. A restart beside two full disks (disks-1) needs only two sources that remember it, and not all but one. A source that greets
and answers nothing (ember-9) is now passed over after 0.5 s. Epochs do not end vault-3, which needs the homes to compare which disks were put back together.

## What the models leave out

- They are three, and that they fit together is argued, not searched. `epochs` takes a lost disk's catch-up and a bill's read as one step each.
- Deciding a successor is one step. The seeded model runs the real ballots, and fails if an epoch has two successors.
- A later run always has a higher number. A real emptied disk must learn its number from the others.
- A disk that is put back is taken as empty in `homes` and `epochs`, with its old run as a twin in `homes`. There is one row, of one value.
- A site that is in two epochs is two homes, which fail apart, and the cover is counted in each epoch. That they share rows on disk is left to the seeded model.
- Healing is a change that anyone may begin at any moment. Timers, pacing, placement, founding, and handing in rows that were never acknowledged are absent.
  So is a client with an old file, whose homes are all gone.
- The relays' own notice of a loss past the cover is absent, so nothing here allows `DiskRecord` to be deleted. So are `recover`, closing, and a loss past the cover during a change.
- `stamps` asks only that no sure bill is low. Rule 10 may raise a needless doubt when a start's row spreads late, and its rows grow. Model both first.

## Replacing relays of 0.5.0 one at a time

1. The layout in force is the first epoch of every shard. It keeps the messages of 0.5.0, and its fingerprint names the ledger for good.
2. A relay refuses a disk that is in the middle of a change by 0.5.0, and a change of sites while it hears a relay of 0.5.0. Nor does it heal meanwhile.
3. Release 0.5.0 can read no order, so it never counts as sealed. Nor can it read a sealed home's replies, a referral, or a file of format 6.

## Past the cover

Once an operator accepts the loss of a shard's majority, its survivors record that, and together stand for a majority. Their successor skips 100 numbers, to outrank any that the lost homes decided.
With no survivor, the shard begins again on empty homes, which record a loss too. If two epochs ever share a number, a digest in the hellos shows it, and the greater wins.
