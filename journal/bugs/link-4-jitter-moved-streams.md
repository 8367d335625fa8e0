# Ordinary jitter made a stream change relay every second

**Found by** a model that tested from outside, in the fixes of this release. It is link-4.

**How it showed.** With legs of 3 to 20 ms and a camera delay of 20 ms, a stream moved over 30 times in 45 s, and its upkeep doubled.

**Cause.** Where a third of all journeys are late, short runs of them come by chance, and one lucky sounding then won an audition
([core-2](core-2-late-relay-was-kept.md)). Five late repairs in a row were also blamed on their size.

**Fix.** A short run counts only if it is slower than 95% of the journeys before it, and has three of them. A repair that is no slower than recent answers is
not blamed on its size.

**What lost, and wrong guesses.** We took the runs for the whole cause. Our test moved 18 times in a minute, 7 times with the percentile, and still 7 with the
third journey. The rule about size brought it to 4 or fewer. The tester's scene has 7 moves and 131 kB of upkeep, where 6900bc2 has at most 3 and about 100 kB.

**Cost.** A lag that is within a cell's own jitter takes 4 s to be noticed.

**Test.** `Recovery.OrdinaryJitterMovesNoStream`.
