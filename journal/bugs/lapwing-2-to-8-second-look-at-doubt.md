# A second look at the fixes of `doubt`

**Found by** a model that tested from outside. Of these, lapwing-2, 4, 5 and 7 came with the fixes of wren-2, 3, 9 and 11.

| bug | how it showed | cause | outcome | test |
| --- | --- | --- | --- | --- |
| lapwing-6 | With two sites and one slow relay, a short day stayed a sure 3,047 of 6,017 bytes. | The slowest clock of a bare majority dated the statement. | Fixed. The median of the relays' clocks and the closer's dates it, or the later of two. | `test_a_relays_slow_clock_lets_no_day_escape_the_operators_word` failed before. |
| lapwing-4 | After an early close, a loss that reached day 1 put day 3 in doubt in the other shards. | Only closed days up to the named one were carried over. | Fixed. All that the loss touches are. | `Stamps.ANamedLossReachesAsFarInEveryShard` failed before. |
| lapwing-5 | A lone relay's fast clock put a closed day in doubt. | Two clocks have no majority. | Open. The earlier clock gave wren-11, which is a sure, low bill. | `test_known_bug_a_lone_relays_fast_clock_lets_a_later_word_doubt_a_closed_day` |
| lapwing-2 | Disks that returned after `doubt` no longer ended the doubt. | The loss that it adds in the other shards cannot be made up. | Open. Those shards may have been put back unseen, as in wren-2, and the returning disks say nothing of that. | `KnownBugOfNamedLosses.OneThatOnlySomeShardsAcceptedEndsWhenItsDisksReturn` |
| lapwing-3 | A day three after the named one stayed in doubt. | A shard had closed the named day before it recorded the loss, so that reaches its first open day. | Open, with no fix built. Going by the statement's date would let wrong clocks make a short day sure. | `KnownBugOfStamps.ALossThatIsRecordedAfterItsLastDayWasClosedReachesNoLaterDay` |
| lapwing-8 | The same, after a relay that was down during `doubt` returned. | Its own record of the loss had not spread before the close. | Open, as lapwing-3. | The same. |
| lapwing-7 | A day that a rollback had left half closed stayed in doubt, though its archive was restored after `doubt`. | `doubt` now marks each day that has a ballot and is not closed everywhere. | Open. Such a ballot is just like that of a closer that is at work and has read the losses, so sparing it would bring back wren-9. | `KnownBugOfStamps.ADayThatARollbackLeftHalfClosedIsSureOnceItsArchiveIsRestoredAfterTheNaming` |

The two fixes cost nothing more.
