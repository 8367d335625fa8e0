# sidelink-play's first H.264 pictures were old

**Found by** a model that tested from outside. It is cabin-14.

**How it showed.** Three or four were up to 170 ms old.

**Cause.** They queued while the decoder loaded, and nothing checked their age.

**Fix.** See [clients-2](clients-2-player-shows-damage.md).

**Cost.** None.

**Test.** `PlayerFaults.test_no_backlog_is_played_after_a_stall`.
