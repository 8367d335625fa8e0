# A viewer misses frames while it rejoins after a blackout

**Found by** a model, with the simulator and the fault search's checker.

**How it showed.** After 13 s without radio, a viewer does not show the first frame that reaches it whole, which breaks `direct_video_interrupted`. The test's scenario shows it in 4 of 5
seeds. With a blackout of 11 s none does, and nor does 0.4.0 with 13 s.

**Cause.** After 12 s of silence `Watch::tick` takes the sender to be out of range, and drops its keys and its clock bound. It can join again only once it hears an offer.
Release 0.4.0 counted what came over cellular as hearing the sender, so this is a cost of the fix that made only the radio count.

**Fix.** None was tried. The viewer could keep its session while its sender still answers over cellular, or the sender could offer with each frame while a viewer is missing.

**Test.** `KnownBug.AViewerThatIsBackFromALongBlackoutMissesFramesWhileItRejoins` is expected to fail.
