# A slow camera with a little jitter had pictures skipped, and lost its view

**Since replaced.** A stream's rate and share are now held by [measured bytes](../measured-rates.md).

**Found by** a model that tested from outside, as fern-2. Our mends of [axle-5](axle-5-overshoot-after-stalls.md) and [reed-4](reed-4-overshoot-at-a-slow-camera.md) had caused it.

**How it showed.** With 15 ms of jitter, a camera at 8 pictures a second, or at 10 with a floor of 90%, lost its view 4 to 6 times in 40 s.

**Cause.** An early picture puts one frame more into the second, which then has no room for it. At such a rate one skipped picture is a lost view. Our test of jitter had used the default floor.

**Fix.** A picture is never skipped for room if the view would be lost before the next is due. It is still squeezed.

**What lost.** The thin stream's own test for a picture that is due is more cautious, and let a camera of 10 to 12 pictures a second pass 110% again.

**Cost.** In 4 of reed-4's 36 patterns, all with spells of 8 pictures a second or fewer, a second has 111 to 113%. Four still have a gap of 192 to 230 ms, since a camera that slows down gives no notice.

**Test.** `TileEncoder.NorDoesASlowOneWithAHighFloor` failed before. `KnownBugOfRates.ASecondOvershootsAtACameraThatIsTooSlowToSkipAPicture` shows the cost.
