# A relay on a full disk slows another's restart

**Found by** a model that tested from outside, as ember-9. Release 0.4.0 has it too. It is open.

**How it shows.** One of five relays has started on a full disk. Another restarts, and is ready after 16 s and not 0.1 s. No byte is wrong.

**Cause.** The first says that it has caught up, but cannot read its file and answers no pull. Each pull from it waits 3.1 s, and 96 run at a time.

**Not tried.** To ask a source last once it has failed would still cost about 6 s. To have the relay say that it is behind changes how the others count its disk, which was too much to risk for a delay.

**Test.** `KnownBug.AHomeThatCannotReadItsFileSlowsAnothersRestart`.
