# A short last packet vouched for a whole repair

**Found by** a model that tested from outside. It is pace-3.

**How it showed.** In a blackout, a relay that dropped large datagrams was kept for 9 s. No frame was rescued, and the whole cap was spent.

**Cause.** A receiver confirmed a frame's repair when any packet of it came, and the last one is short.

**Fix.** A frame's last packet confirms it only if the frame is then whole. The tester's script now moves in 0.8 s.

**Cost.** If only the last packet of a frame is granted and another is lost too, the sender may doubt a sound relay until its next repair arrives.

**Test.** `Recovery.ARelayThatDropsAllButTheShortLastPacketOfEachRepairIsLeft`.
