# Triggered cameras of 30 and 15 frames a second were never parted

**Found by** a model that tested from outside, as meter-4.

**How it showed.** Both followed the advice, which was 0 after 15 s, and all of the slower one's frames still waited for 9 ms.

**Cause.** A neighbour of any other period was left out, as one that slides past. A multiple does not slide.

**Fix.** Where one period is a multiple of the other, turns are compared modulo the shorter. On real cars the upper quartile of the wait for a turn is now 0.15 ms, and 0.5 ms at 30 and 60.
The tester's script times frames on the air instead, and on our busy machine it failed with its control too.

**Cost.** None that we know of. Rates such as 20 and 30 are still left alone, and the manual now says so.

**Test.** `TriggeredCameras.ComeApartIfOneRateIsAMultipleOfTheOther` failed before.
