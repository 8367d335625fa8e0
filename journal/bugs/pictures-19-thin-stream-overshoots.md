# A thin stream had more than its rate

**Found by** a model that tested from outside, as pictures-19.

**How it showed.** The first second at 0.3 Mbps had 154% of that rate. A noisy road at 0.1 Mbps had 644%.

**Cause.** A picture was always sent before the gap reached 200 ms, whatever it cost. And a debt was counted only up to 2.5 frames, so pictures were
sent that left no room for those.

**Fix.** No picture is begun unless its second has room for half as much again as it is expected to take. A thin stream repays its whole debt by
skipping.

**What lost, and wrong guesses.** With no allowance for the estimate's error, two of fifteen trials still had 119% and 127%. Paying for each frame
before the next sent 82 of 120 pictures at 0.5 Mbps, where 109 fit.

**Cost.** A stream that cannot pay for five true pictures a second now has gaps of over 200 ms, in which its view is lost and it starts again. One
that cannot pay for a key frame sends nothing. The status says that `bitrate_mbps` is too low.

**Test.** `TileEncoder.NoSecondOfAStreamThatIsTooThinForItsPicturesOvershootsItsRate`, and the tester's case.
