# The test of an upgrade failed by chance

**Found by** a model that tested from outside. It is H3.

**How it showed.** `programs.rolling_upgrade` failed on a nearly idle machine, because one car counted a lost view while a relay was replaced.

**Cause.** That of the one failure is unknown, since the test kept nothing. Its demand was wrong, though. Its own random loss could blank a view, and so could a stall of the machine
of 80 ms beside one lost frame. The finder saw as many lost views in quiet spells as in 408 restarts.

**Fix.** The test was replaced, along the lines that the finder gave.

- It still loses 2% of large datagrams at random. The lot is drawn from their ciphertext, so a capture shows which.
- No view may be lost. Besides that, the capture must show that each frame was decoded which came whole and in time with its reference. The old test overlooked four missed frames in a row.
- A control stream of the earlier release runs on the same cores, with no relay and no loss. A break gives no verdict only if that stream was late in the 200 ms before it, or if it is a blank
  after the test itself had damaged four frames in a row. The whole upgrade is then made again with a new fleet, and three such fleets fail the test.
- Any break keeps the capture, the logs and the drivers' records in `build/release/kept`.

The test now upgrades a fleet of 0.6.0, and a second one upgrades a fleet of 0.5.0.

**Test.** With one viewer paused for 160 ms in place of the relay's restart, the new test fails. With every process paused, it gives no verdict.

**A wrong guess.** The first replacement, 73c14169, lost one packet of every eighth frame, and after no verdict only restarted that relay. A model that had not written it found it weaker on both counts.
No frame lost two packets, and a migration that hogged the cores would have excused itself and never been judged again.

**A second reading.** Another model found the present form as strict for any fault that repeats, and weaker for one that does not. A relay that only sometimes hogs the cores makes the control late too, and
must do so in all three fleets to be caught. Cars also get about a second more between relays. It advised keeping the test, since the old one failed with no relay touched.
