# A sender left its only relay unused for over a second after that relay's start

**Found by** CI, in `test_cars_are_back_within_2_s_though_no_peer_answers` under the sanitizers.

**How it showed.** A relay restarted while its peers were paused. Its viewer had a seat again after 1.8 to 2.5 s. The first guess was that the sanitizers alone were to blame, but the release build took up to 2.1 s too.

**Cause.** A starting relay waits half a second for its peers. Datagrams queue meanwhile, so it says that it is unfit. A sender tries an unfit relay only two rounds after its last try there, even if that try went to the dead
process and the viewer has no other relay.

**Fix.** A viewer that has no relay does not wait for that.

**Test.** `Resuming.TheOnlyRelayIsUsedSoonAfterASlowStart`, in which 9 of 36 scenes took over a second without the fix, and up to 1,376 ms.

The test on the real programs also counted the time that the system takes to load the program, which is 0.4 to 0.8 s under the sanitizers and about 30 ms without. No path can exist by then. It now allows 1.9 s from when the
relay has its port. A reviewer found that looser for the shipped build, so that must also keep the old 2 s from when it is spawned.
