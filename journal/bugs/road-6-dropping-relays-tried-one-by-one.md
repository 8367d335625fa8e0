# Relays that dropped repairs were tried one by one

**Found by** a model that tested from outside. It is road-6.

**How it showed.** With eight of nine such relays there was no rescue for 5.7 s, and again every 10 s.

**Cause.** After a lost repair the stream moved to any relay that answered a small attach.

**Fix.** The auditions of [core-2](core-2-late-relay-was-kept.md) then use padded soundings, also before the stream goes home. A stream that cannot pay for
them moves blindly, as before. The tester's scene now takes 1.37 s.

**Cost.** About 3 kB for each relay that is tried after a lost repair.

**Test.** `Recovery/EightOfNine`, with large datagrams dropped.
