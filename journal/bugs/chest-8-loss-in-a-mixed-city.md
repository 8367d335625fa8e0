# Too many lost disks went unnoticed during the upgrade

**Found by** a model that tested from outside, as chest-8. Neither release alone had it.

**How it showed.** Two of three disks came back empty on the new release, and the survivor ran 0.4.0 or had only then been upgraded. A sure bill fell from 3,622 bytes to 1,762.

**Cause.** An empty disk counted as lost only if someone had a record of it, and 0.4.0 keeps none. It says in its hellos that it knew an earlier life, which the new release ignored.

**Fix.** A relay that is told so, and lacks a shard, counts the empty disks as 0.4.0 does. A relay whose file is from 0.4.0 says the same, and every relay says it to one of 0.4.0.

**What lost,** on paper. To turn an old file's list of lives into sightings would call a disk put back if one of its lives had never caught up. It would also count as lost each old relay that
[calls its new disk lost again](chest-5-old-relay-lost-again.md).

**Wrong guesses.** A peer that had yet to greet was at first taken for one of 0.4.0, and told so. The seeded model then found false losses in new cities within a few seeds. A new site's empty disk was also counted once another home had moved the shard. A model that begins on files of 0.4.0 found that, and stays as
`LedgerModel.TheSameAfterAnUpgrade`.

**Cost.** None on the wire. While sites change and no upgraded relay can name the earlier homes, one empty disk is taken for the new site's, as in 0.4.0.

**Test.** `MixedCities.TooManyEmptyDisksAreALoss*`, both seen to fail without the fix, and `MixedCities.ANewSiteIsNoThirdLostDisk`. The tester's script holds in its three forms.
