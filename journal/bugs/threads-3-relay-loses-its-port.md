# A relay lost its sockets when its interface was made anew

**Found by** a model that tested from outside. It is threads-3 and threads-4.

**How it showed.** After an interface came and went quickly, the relay reached no other until a restart. With 64 workers and 1,024 descriptors it served no car, and said that it was ready.

**Cause.** Workers bound to the new link before the main socket had, which then could not. A failure to open their sockets was dropped, and tried again in every cycle.

**Fix.** A socket opens beside the main one only on the very link that the main one has. A failure is logged, makes the relay unready, and is tried again every 200 ms.
A relay raises its soft limit of descriptors as it starts.

**Test.** `Outflows.OfWorkersNeverTakeThePortBeforeTheFirstSocketHasFollowedItsInterface` and `test_it_raises_its_soft_limit`. No test covers the new reasons for being unready.

**A second cause.** If the link on which the workers still had sockets took the name back, the main socket could not bind there again. Workers now close theirs as soon as it moves or closes.
`Workers.TheirOldSocketsDoNotKeepTheRelayOffALinkThatTakesItsNameBack` and `test_a_relay_serves_again_once_its_first_link_has_its_name_back` show it. The tester's case and its control hold.

**Cost.** None.
