# Review of the tests and rules that changed after 07527001

A model that wrote none of the code read the changes up to dd6f48e7. Every verdict comes from reading: nothing was run.
Test files that only gained lines were not read.

## Looser

**`Forks.AnyHistoriesMerge...`: revert 80b61708.** The test gained `|| !in_force`, so a car need no longer obey a revocation whose key is out of force.
The same excuse covers `other`, the merge in another order. So a fork can hide a revocation, which is what the test forbade. A car indeed cannot tell the operator's
record from a thief's, but it can refuse in both cases, as it did. That shut a member out, let nobody in, and took a stolen fleet key and also a
relay's key or a car's files. Now an operator's old folder is enough to show video to a stolen car, and `rotate_fleet` finishes from the folder alone.
The proof supports the old behaviour as the limit. `Limit.ARevocationThatTheRotatingFolderLacked...` is a bug. The strict test has not been restored.

**Overlapping changes.** A search of seeds 2003 to 2499 became three seeds and one expected failure. The old search stopped at its first doubt, so
little is lost, but any change of timing can now make the one seed pass without a fix.

## Sound

- **Slow disks.** `sim` adds overlapping delays (`relay_machine.cpp`), so the checker was wrong to judge each alone. The threshold of a second is
  the same, and a lone fault is judged as before. Seed 991000178 is thus excused, not mended: its 3,381 bytes stay unbilled. No test was added for a sum
  under a second, and the sum in `run` was not confirmed.
- **The lone viewer.** Three sites went from under 2,000 bytes to under 200, with two and nine sites besides. With one dead relay and no disk, no count
  survives. What follows the last try at a sound relay is rightly still a known issue.
- **Stricter:** old files in the middle of a change, a dead site's three seconds, the returning disk, and shuffled blends. The row about sketches left the
  known issues whole, though that test covers neither flicker nor pictures from over 3,600 ago.
- **No assertion weakened:** the fixtures of the outbox, the outflows and the players. The count of failovers is a figure and no rule; it now omits
  viewers' moves, and those of a sender that uploads nothing.

## Limits

- **A driver without stamps** is a limit for a shared queue only. The condition in `docs/requirements.md` also covers a queue that only we use, whose
  counter could tell. That part is a bug.
- **"Unavoidable" joins** did not change, and such a seed still fails. The name is no proof: it is given where up to 99 of 100 ideal joins succeed, at a rate of
  tries that we chose.
- **A pipe's reader that pauses inside a picture.** The proof holds for a pause after the last byte, or once the rest is in the pipe: no writer can
  stop that picture. So a reader must check deadlines itself. It does not hold while the writer still has the rest. Ending the stream withholds the
  late picture, and the player that it would harm, one with no timer, already breaks the requirements. Finishing may be the better choice, but it is a
  choice, and the expected failure stays.
