# Soundings for one troubled viewer took the others' repairs

**Found by** a model that tested from outside. It is rudder-2, which the fix for paths-4 caused.

**How it showed.** At 1 Mbps with nine relays in reach, one viewer's cell lost large downlinks. A sound viewer then had 11 of 31 easy chances repaired, where 0.6.0 repairs 26.

**Cause.** A long search kept money for the other viewers only if it was dear, and that was priced by small tries alone. It also sends a padded sounding of 2.5 kB through each relay, and those were sent for as long as 2.5 kB were spare.

**Fix.** `SenderPath::kept_for_others` prices the soundings too. A sounding that repeats a vain one leaves that much in hand, unless its viewer has had none for 2 s, so that it never ceases.

Of the test's 32 chances, 23 were missed before. Pricing the soundings alone left 16. Making every repeat give way left 6, but a stream that never has the reserve would then never find a healed relay. With one sounding in 2 s exempt, 9 are missed.

**Test.** `Resuming.SoundingsForOneTroubledViewerLeaveTheOthersRepairs`, which was the expected failure.

**Cost.** A troubled viewer of a slow stream finds a healed relay later while others are being repaired.
