# On starved cores, the ledger's frames due were not the meter's

**Found by** a model that tested from outside. It is H2.

**How it showed.** `flood.toml` at idle priority gave 955,336 frames against the meter's 634,087. Our rerun of 0.6.0 gave 844,410 against 812,409.

**Cause.** The meter was short. The emulated camera drops a picture that a stalled car does not fetch within 100 ms, and leaves no record of it. In one convoy it had 497 captures
in 40 s, of 1,200. Viewers count by time, as the manual says. We first blamed the cars, by a sum that wrongly included their held entries.

That search did find a smaller fault of the cars. A viewer that is paused just as it joins counted the frames of its backlog both by time and by number: 323 for 300.

**Fix.** The checker allows for the time without captures that lies in a measured stall of the sender, and nothing more. Our rerun's records now pass. A viewer's wait ends
as it reads the welcome, and not at its next tick, so the offers in its backlog no longer prolong it.

**Test.** `VideoRule.AStallMayAddOnlyThePicturesThatTheCameraDroppedInIt` and `FramesDue.CountOnceIfTheViewerIsPausedAsItJoins`.

**Cost.** None. `frames.due` in the summary of such a run still lacks those pictures, and the report says that the machine was too small.
