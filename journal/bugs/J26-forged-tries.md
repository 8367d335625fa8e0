# One host's forged tries pushed out real ones

**Found by** reading, by a model. It is J26.

**How it showed.** A flood of tries filled the relay's waiting room, and a real receiver's was gone when its sender came. Each loss costs a failover up to 800 ms.

**Cause.** A try cannot be checked before its invitation, and a full shelf dropped its oldest.

**Fix.** A full shelf drops an expired try, or else the oldest of the host that has the most there. A flood from up to seven addresses then pushes out only its own.

**Cost.** A receiver that shares its carrier's address with the flood gains nothing.

**What is left.** A flood from many addresses, or forged ones, is like a crowd of real tries until their invitations come. To check one sooner, a try would need the
name of its sender and its run, from which its key comes. `KnownBugOfSecurity.ForgedTriesFromManyHostsDoNotPushOutARealOne` shows it.

**A second attempt** let the room grow with the flood, to 262,144 places, or 55 MB. The real try outlived 40,000 forged ones from its own address under 10 of 10 keys, and 400,000 under none.
So it only moves the limit, and lets a stranger take that memory. It was not kept. No room of a bounded size can do better, since nothing tells the real try from the others until its invitation comes.

**Test.** `WaitingRoom.ForgedTriesFromAFewHostsDoNotPushOutARealOne`.
