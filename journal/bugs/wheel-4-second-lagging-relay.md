# After one slow spell, the next lagging relay was kept for 4.4 s

**Found by** a model that tested from outside, as wheel-4.

**How it showed.** A relay lagged, and the stream moved. Four seconds later the new one lagged a little less, and was kept for 4.4 s.

**Cause.** A short run of late journeys had to be slower than 95% of those before, and the first relay's were among those. Any other run had to last 4 s
([link-4](link-4-jitter-moved-streams.md)).

**Fix.** Such a run is now judged by its length, and small soundings make it longer, ten a second. It counts once the share of late journeys before it gives it
a chance of under 1 in 10,000, or it has 16. The tester's stream moves after 0.7 s.

**What lost, and wrong guesses.** In a cell whose jitter makes three journeys in five late, eight seeds had 0.75 moves a minute before. A fixed length of eight
gave 8.5, a chance of 1 in 2,000 gave 4, and 1 in 10,000 gave 2. It is 1.2 now that a run ends with a move, and three padded soundings that are only as late as
answers do not blame their size.

**Cost.** Those moves, and 150 bytes for each sounding. [wheel-3](wheel-3-only-repairs-late.md) has the figures for both changes.

**Test.** `Recovery.ARelayThatLagsIsLeftThoughAnEarlierOneLaggedMore`.
