# One fast camera made a channel with room full

**Found by** a model that tested from outside. It is road-5.

**How it showed.** Beside four streams, one of them at 60 frames a second, a fifth waited for 15 s.

**Cause.** Every stream near a neighbour was priced at that neighbour's own load.

**Fix.** Each stream that we hear counts with its own load, and so does ours.

**Cost.** None.

**Test.** `Sharing.OneNeighbourWithAFastCameraDoesNotMakeTheChannelFull`.
