# A VP8 output lacked the car's number and distance

**Found by** a model that tested from outside. It is maple-15.

**How it showed.** The car ahead had its own VP8 encoder, and the player's picture had no label.

**Cause.** Plain VP8 was always passed through to an RTP output.

**Fix.** The car ahead's is decoded, labelled and encoded again, as tiles are. So it can also say that the car has turned.

**Test.** `View.PlainVp8IsEncodedAgainForAPlayerOnlyToGiveItACaption`.

**Cost.** Such frames take one more decoding and encoding, which was not measured, and must have even sides.
