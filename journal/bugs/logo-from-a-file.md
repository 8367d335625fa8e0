# A logo from a file ended `sidelinksink`'s pipeline

**Found by** a model that tested from outside. It is tansy-10.

**How it showed.** With `filesrc ! pngdec ! imagefreeze is-live=true` into a mixer, the sink stopped with "the source is not live". The manual allows such an overlay, and 0.6.0 sent it.

**Cause.** Every source had to be live.

**Fix.** A still beside another input need not be. Each picture is still withheld unless that still is small enough for an overlay.

**What lost.** Asking only of those that are not overlays would refuse a logo whose size the mixer does not know yet.

**Tests.** `test_a_logo_may_come_from_a_file` and `test_a_files_picture_that_is_too_tall_for_a_logo_is_withheld`.
