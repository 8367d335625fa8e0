# Narrow frames of 0.3.0 hid road users

**Found by** ourselves: the journal or the manual already named it as a limit, and the list of known bugs has it as J8.

**How it showed.** They were shown in violet, and lost 22% of sightings within 100 m.

**Cause.** The decoder accepted any rectangle of tiles.

**Fix.** It refuses a frame that is not the whole picture, and the status says why. The painting is deleted.

**Cost.** A sender of 0.3.0 is not seen during a burst, and is asked for key frames meanwhile. We did not run one.

**Test.** `TileCodec.AFrameThatLeavesPartOfTheViewOutGivesNoPicture`.
