# A rolling restart failed a long close or backup

**Found by** a reading of the code, and by a model that tested from outside, as chest-7.

**How it showed.** Relays were restarted one at a time while a month was being closed. The command exited 1, though a majority was ready throughout.

**Cause.** A query gave up for good on a relay that had failed once, so as not to wait for it at each shard.

**Fix.** A failure stands for four times as long as it took to come. A relay that refuses the connection is so tried again almost at once, and one that hangs takes at most a
fifth of a query's time. Commands still ask such a relay last.

**Cost.** A relay that hung for the whole minute of a timeout is left out for four more.

**Test.** `Service.OneQueryOutlastsARestartOfEachRelayInTurn`, seen to fail without the fix, and `Service.ARelayThatHangsIsNotWaitedForAtEachQuestion`. The tester's script holds.
