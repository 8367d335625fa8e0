# Homes change by epochs

**This design is modelled, and not yet built.** The models are in `tests/model`, and `ctest -R '^model\.'` searches them with spin.

**Decision.** Each epoch of a shard is a small ledger with fixed homes and today's majorities, 2 of 3 and 3 of 5. A change of homes is made by a client of
two such ledgers, out of ordinary rows. So catching up need know nothing of changes.

**Problem.** A change adds or retires one site, and ends only when every relay has seen every other ready. One dead relay stalls it, and nothing replaces a
dead home. `Recovery` also mixes two questions: whether a disk is old, and whether the homes have moved.

## The rules

Within an epoch, these are today's:

1. **A run catches up before it votes or answers.** It merges from a majority of the homes, all caught up and none its own. Failing that it makes a
   **cold start**: it merges from all the others, and starts over whenever it learns of a new run, by any way.
2. **A source stores the puller's run** before it gives any row, and passes on the runs that it knows.
3. **Every reply names the runs that its home knows.** A majority counts no reply of a run that one of them shows to be replaced.
4. **A row is shown only once a majority has it.**

Between epochs:

5. **An epoch has one successor,** which its homes decide as they close a day. It may have any sites. An operator's file proposes one, and so does a home
   whose fellow has been dead for ten minutes. A wrong suspicion then costs only a copy.
6. **A mover seals a majority, and reads each home after its seal.** The seal is a row that names the successor. A home that has it neither votes nor answers
   bills, but still serves movers and pulls, and takes a mover's copy. Any relay may be the mover, or take over from one.
7. **It gives each new home the rows, and then a row that opens the epoch.** A majority counts only if one of its homes is open, whether it
   acknowledges, answers a bill or is read by the next mover.
8. **The old homes may go once a majority of the new ones are open.**

Past the cover:

9. **A stamp never reaches a disk ahead of what it stands for.** It is written only to the homes that were read, pulled last, and never restored. This is built.
10. **Each cold start writes down the stamps that it found.** A machine doubts a shard if a start that it has not seen lacked its stamp. This is built;
    [ledger-stamps.md](ledger-stamps.md) says how it avoids needless doubts.

## What was searched

The three tests take 43 s, 35 s and 3 s, each on one core. Every search is exhaustive within its bounds.

| model | bounds | states |
| --- | --- | --- |
| `homes`, rules 1 to 4 | 3 homes and 3 restarts, each on its own disk, or on a lost one with a twin | 1,705,468 |
| | 5 homes and 2 such restarts | 3,914,327 |
| `epochs`, rules 5 to 8 | 3 homes, 2 changes that overlap, and disks and movers lost without limit | 661,083 |
| | 5 homes and 1 change, likewise | 32,155 |
| | 3 homes and 2 changes, with one home of each epoch dying at any moment; the changes must end | 941,179 |
| | 5 homes and 1 change, with two dying | 96,843 |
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
| 5 | `TWO_SUCCESSORS` | An operator and a healer each open an epoch. One takes the row, and the other is read. |
| 6 | `FEWER_SEALED` | The mover reads only c. |
| 6 | `SEALED_HOMES_VOTE` | The old homes acknowledge after the copy. |
| 6 | `SEALS_ARE_NOT_COPIED` | The same, once a sealed disk has been lost and refilled. |
| 6 | `SEALED_HOMES_ANSWER` | The new homes acknowledge, and a bill with an old file asks the old ones. |
| 6 | `SEAL_EVERY_HOME` | One dead home stalls the change, as it does today. |
| 6 | `SEALED_HOMES_TAKE_NO_COPY` | A second change seals an epoch that is not yet open, and neither ever ends. |
| 7 | `OPENING_COMES_FIRST`, `READS_NEED_NO_OPENING` | A bill asks the new homes before the rows are there. |
| 7 | `MOVES_NEED_NO_OPENING` | A second mover copies the epoch that the first has yet to fill. |
| 7 | `VOTES_NEED_NO_OPENING` | The new homes acknowledge before the old are sealed, and a bill asks the old. |
| 8 | `RETIRE_EARLY` | The only new home that has the copy loses its disk. |
| 9 | `STAMP_ANY_HOME`, `STAMPS_COME_FIRST` | c has the stamp without the row, and its copy is what survives. |
| 9 | `RESTORE_STAMPS` | A backup has the stamp, and not the row that came later. |
| 10 | `NO_ROW_FOR_A_START`, `ROW_ONLY_ON_NEW_DISKS` | All go on without the stamp, and c brings it back. The second is today's code, and has an expected failure. |

Two of them were our own first drafts. We thought that a write needs no open epoch, since rows only merge, and spin broke that in three steps.
And our cold start began again only for news that its own pulls brought. That holds for two restarts, and fails with a third.

| other design, weighed on paper | why it lost |
| --- | --- |
| Seven homes, fixed quorums of five, and no catching up | Three or five relays would give no sure bill while one is down. |
| Writes and reads go to both epochs during a change | Acknowledgements never wait, but changes that overlap need a majority of each epoch in the chain. |
| One epoch for the whole fleet | A shard without a majority would stall every other. |

The price is that a shard acknowledges nothing between its seal and its opening, and entries wait in cars and outboxes. The mover should copy once before it seals,
so that only the difference is left.

## What the models leave out

- They are three, and that they fit together is argued, not searched. `epochs` takes a lost disk's catch-up and a bill's read as one step each. A real pull
  must treat the opening row as it treats a stamp, and a real reply must read that row before the others, and the seal after them.
- Deciding a successor is one step. The ballots of closing have tests of their own.
- A later run always has a higher number. A real emptied disk must learn its number from the others.
- A disk that is put back is taken as empty in `homes` and `epochs`, with its old run as a twin in `homes`. There is one row, of one value.
- A site that is in two epochs is two homes, which fail apart, and the cover is counted in each epoch. Whether they may share rows on disk was not searched.
- Healing is a change that anyone may begin at any moment. Timers, pacing, placement, founding, and handing in rows that were never acknowledged are absent.
  So is a client with an old file, whose homes are all gone.
- The relays' own notice of a loss past the cover is absent, so nothing here allows `DiskRecord` to be deleted. So are `recover`, closing, and a loss past the cover during a change.
- `stamps` asks only that no sure bill is low. Rule 10 may raise a needless doubt when a start's row spreads late, and its rows grow. Model both first.

## Replacing relays of 0.5.0 one at a time

This part is on paper.

1. The layout in force is epoch 0 of every shard, and counts as open. Rules 1 to 4 are those of 0.5.0, so epoch 0 keeps its messages and fingerprint.
2. Finish any change of sites first. A new relay refuses a disk that is in the middle of one, and says so.
3. A relay of 0.5.0 would store a seal and go on voting, which is `SEALED_HOMES_VOTE`. So a mover counts only homes whose hellos say that they obey seals.
   A dead or old minority does not stop it.
4. A relay raises its file's format before it stores its first seal, so that 0.5.0 cannot open the file again. From then on it serves no pull of that shard to 0.5.0,
   which could otherwise refill an empty disk and vote.
5. Commands of 0.5.0 are refused by sealed homes, so their bills are unsure and never low. Upgrade the operator's machine first.

## Four jobs

They share only the three rows (successor, seal and opening) and an epoch's number in each message. Fix those first.

| job | builds | is tested against |
| --- | --- | --- |
| Homes | Rules 1 to 3 for each epoch, obeying seals, opening, and the upgrade. It deletes former homes and `previous` from `Recovery` and `Replica`. | `ModelCity`, with seals that the test writes |
| Movers and clients | Deciding, sealing, copying and retiring. Queries and the acceptor follow seals, and demand an open home. | plain stores behind `AskSite` |
| Placement and healing | A function from sites, weights, domains and the dead to each shard's homes; the ten minutes; pacing; the command that changes sites. | a mover that only records what it is asked |
| Past the cover | Rule 10, one identity for each loss, and a successor for a shard whose majority is gone, once an operator accepts that. | today's fixed homes |
