# A damaged relay of 0.4.0 passed for sound

**Status.** Replaced by [refusing old relays](../old-relays-and-new-disks.md).

**Found by** a reading of the code, and shown on real processes. It came with [chest-5](chest-5-old-relay-lost-again.md).

**How it showed.** Two of three relays started on damaged files. The upgraded one set its file aside, though too few others were sound, so a restore would no longer have saved its rows.

**Cause.** A relay of 0.4.0 that says both that its disk is lost and that it has caught up was taken for sound. It also says both if it can read its list of sites at the start, but not its outbox.

**Wrong guess.** We first damaged the file under a running relay, and nothing went wrong. Release 0.4.0 then begins a new life, and no longer says that it has caught up.

**Fix.** Such a relay counts toward setting a file aside only once it has answered a pull. A relay with a damaged file pulls from it to find out.

**What lost,** on paper. To believe both claims only during a change of sites is simpler. But 0.4.0 also makes them after every start beside an old `damaged-1.db`. A power cut would then record a false
loss, and a damaged file would wait for a relay that waits for it.

**Cost.** None on the wire.

**Test.** `Damage.NoFileGoesOnTheWordOfAnOldRelayThatIsDamagedToo`, seen to fail without the fix, and `Damage.AFileIsRebuiltThoughASoundOldRelayCallsItsDiskLost`. Both scenes hold on real relays.

**What is left.** Once the old relay has set that file aside, it says the same of the empty one until it has caught up, and answers pulls. It then looks just like the sound relay beside an old
`damaged-1.db`, so it is not counted if more disks are lost meanwhile. Release 0.4.0 does not count it either. `KnownBugOfMixedCities.AnOldRelayThatSetsAFileAsideForItsOutboxPassesForSound` shows it.
