# A disk that hung while the car started kept it from starting, and from stopping

**Found by** the mend of [review-1](review-1-hung-disk-stops-video.md), which left it.

**How it showed.** With its data folder hung, a car gave no video and no API, and ignored SIGTERM.

**Cause.** The state, the renewal, the horizon, the folder for traces and an SDP file were read or written on the way to video. Signals were handled
only after that.

**Fix.** Each goes through `ask_disk`, which leaves it behind after 2 s, or after 0.1 s once another has hung. The state is taken in whenever it
comes, and nothing is written over it before that. Until then the car is not ready, and says why. The car is opened on a thread of its own, so a
signal ends it even while its config hangs.

**Cost.** Until the disk answers, the car lacks the revocations and the renewal that it had stored, as with one that cannot be read. A car cannot
start without its config and keys, or without the folder of a raw output's pipe, which the unit keeps in memory.

**Test.** `Hangs.test_a_disk_that_hangs_from_the_start_loses_nothing_that_it_holds` and `Hangs.test_a_car_whose_config_cannot_be_read_can_be_stopped`.
