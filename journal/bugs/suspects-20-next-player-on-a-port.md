# The next player on a port got unverified frames

**Found by** a model that tested from outside. It is suspects-20.

**How it showed.** A player that draws no label took the port 0.1 s after one that does, and got up to 20 such frames.

**Cause.** A player's question held for 0.8 s, whoever had the port.

**Fix.** It also ends when a packet bounces off the port.

**Test.** `test_the_next_player_on_a_port_does_not_inherit_the_last_ones_promise`.

**Cost.** A packet that a full queue drops on the way out now counts as unsent, so the player waits for a key frame.

**A second fix.** No packet bounces if the port changes hands between two frames, or if a firewall drops the news. So a player may ask that unverified frames be disguised, with 0 for their RTP version, which every other reader drops.
`sidelink-play` does. `test_frames_for_a_player_that_wishes_a_disguise_are_no_rtp_to_the_next` and `test_it_shows_the_frames_that_the_car_has_disguised` show it. A capture of such packets no longer reads as RTP.

**Still open.** It remains after a player that asks as 0.6.0's manual says, since that one needs plain RTP, and nothing tells the car that it has gone. `KnownBugOfPlayers.TheNextOnAPortGetsUnverifiedFramesIfNoPacketBounced` shows it.

**What lost.** Disguising unverified frames for every player would close that gap. It was not built: every labelling player that follows the manual would lose a standing car's video, and
a stock player that had begun on verified frames would freeze for up to 0.8 s instead.
