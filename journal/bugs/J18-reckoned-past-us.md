# A leader whose position had expired was replaced by a car further on

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** the made-up drives, as one kind of J18.

**How it showed.** With positions alone and 2 m of noise, the leader lost its fixes, and 4 to 7 s later the car beyond it was shown. That happened in 20 of 400 seeds.

**Cause.** The leader was reckoned on from its last speed. Where that was 2 m/s too low, it seemed to fall back past us, and no longer stood in the way.

**Fix.** A car that was ahead stays in the way for as long as its expired position puts it within 6 m of us for each second of its age. None of the 400 seeds fails now.
On seeds 1001 to 1100 of all the drives, on which nothing was tuned, 33 of 15,000 runs fail, where 41 did, and none fails that did not.

On three real cars at 25 m/s, the leader gave 22 m/s in its last fix. Release 0.4.0 showed the car beyond it 5 s later. Now no car was shown from 2.6 s after that fix to the end, 10 s later.

**Cost.** After passing such a car at under 6 m/s, there may be no view for up to 20 s.

**What lost, and wrong guesses.** We had taken all of J18 for the limit that noise sets. Holding only cars that were surely in our lane left 5 of the 20.

**What is left.** Most of the 33 show no car for a while, or drop one late. In a few another car is shown for a time. Any run of noisy fixes from the
next lane can also come from ours, so no rule avoids both, and a stricter one only trades a wrong car for blanks. `KnownBug.NoisyFixesNowAndThenMissTheLeader` shows the commonest.

**Test.** `ExactFixes.ALeaderWhoseLastSpeedWasTooLow...`, and `OneReceiver.NoNoiseReplacesALeaderThatHasLostItsFix`.
