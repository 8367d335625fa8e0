# A relay that missed the last upgrade stayed "not ready"

**Found by** a model that tested from outside. It is plover-7, which came with the rest of tools-12, and was never released.

**How it showed.** A relay was down while the last one of 0.5.0 was upgraded, and that one then died. A minute after its return, `status` called it not ready, beside five ready ones.

**Cause.** It remembered that the site ran 0.5.0, and so took no site for dead. It therefore wanted that site back as a home of the shards that the others had healed.

**Fix.** While it awaits an upgrade, a relay spares only the dead sites that are still homes of the shard. It begins no move, as before, and leaves those to the relays that saw the upgrade.

**Test.** `BadMoves.ARelayThatMissedTheLastUpgradeSettlesThoughThatRelayHasDied` was an expected failure. The same steps on seven real relays leave all six ready.

**Cost.** None.

**What lost.** On paper, taking any move for a sign that the upgrade is over. An accepted loss moves shards past an old relay too, and would have let all the others follow.
