# Downlinks that waited over 2 s were taken for another program's drops

**Found by** a model that tested from outside. It is hazel-4, and is not in 0.6.0.

**How it showed.** A relay's link had a congested class toward cars, which the backhaul passed, and another program's class dropped packets. With half of the downlinks lost at the carrier, a sure bill was 2 to 4% low.

**Cause.** Datagrams to other relays ask for no stamp, so their leaving showed only that some datagram had gone. After 2 s that was laid to the oldest, and any counted drop explained its missing stamp. The stamp then came, and had no owner.

**Fix.** Such a datagram still leaves the queue's reckoning after 2 s, but is not called dropped until the socket has been empty, or for a minute. A stamp that comes meanwhile bills it.
Waiting longer in the queue itself would pile up the backhaul's datagrams behind it, and each stamp searches those.

**Test.** `Outflows.CountWhatWaitsLongWhileOthersPassAndAnotherProgramsAreDropped`, and the finder's script, whose bill is now exact.

**Limit.** The newest 1,000 are kept for each socket.
