# One lost notice blanked a viewer at a change of key

**Found by** a model that tested from outside. It is heron-1.

**How it showed.** After another viewer was revoked, a viewer that lost one datagram had no picture for 2.3 s.

**Cause.** The sender told each viewer once to join again, and then forgot it. A viewer whose join was not yet proved was not told at all.

**Fix.** Every welcomed viewer is told. The notice is repeated with each frame until that viewer's join is heard, for up to 6 s.

**Test.** `KeyChange.EachLostNoticeCostsOneFrame`, which missed 66 frames before. On the real programs the gap fell from 2.27 s to 0.07 s. For that, the tester's viewer
got one more line, a call of `sidelink_frame_details()` in `on_decode`, without which the library now withholds unverified frames.

**Cost.** One short datagram a frame for 6 s, for a viewer that is out of range at a change of key.
