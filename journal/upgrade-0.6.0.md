# The upgrade from 0.5.0, and the old cases

**Decision.** The rolling upgrade follows the changelog's steps, and reads a sure bill after each member. An old case gets a changed copy only where a command has rightly changed, or its rig is at fault.

**Status.** It stands. All runs were on a shared machine with a load of up to 150, whose host at times took 40% of the cores' time.

## The upgrade

The test replaced members and compared one bill at the end. It skipped the backup, the signing and the stamps, and never asked a half-upgraded city for a bill.

| found | done |
| --- | --- |
| The changelog forbade the commands of 0.5.0 in step 1, and needed two of them in step 3. It did not say where cars could go first. | The steps are in a new order, which the test follows. |
| After a change of sites, 0.5.0's `ledger` said that an answer was malformed. | Our commands add `?follows` to their requests, which relays of 0.5.0 ignore. Any other client is told in words that it must be upgraded. A new path would have needed a second try at old relays. |
| No test opened 0.5.0's records, car state or driver's record. Its fleet folder was opened only where that release is built. | Each is now kept beside those of the earlier releases. The ledgers of all five were there. |
| Once, a bill exited 0 and warned that it could leave no stamp in one shard, since its two reads had been answered by different homes. | A test that changes the homes at each question in turn showed it. A stamp was tried again only after a refused write or a move, and now is after any failure, up to eight times. Keeping both reads to the same homes would have failed the bill when one died. |

A larger fleet was upgraded by a script that is not kept: 7 relays and 16 cars in four streams of 4 Mbps, over four dates. One day was closed by 0.5.0, one by our command on old
relays, and one on mixed relays. After each step every viewer had new frames and a rescue, and each car's bill was sure, no lower than before, and no higher than the kernel's count.

| fleet | order | billed | counted by the kernel |
| --- | --- | --- | --- |
| the test's, at 8adce439 | relays first | 1,958,888 | 1,958,888 |
| the same | cars first | 2,169,636 | 2,169,636 |
| the larger | relays first | 18,063,692 | 18,063,692 |
| the larger | relays first, each killed | 17,412,498 | 17,412,498 |
| the larger | cars first | 15,733,081 | 15,733,081 |

In the larger fleet each car's bill was exact, and the closed days did not change. Another run of it with cars first ended before its last bill, because two relays still called their
own clocks wrong 30 s after the script had stepped every clock by a day. The script then overlooked that warning.

A relay keeps for ten minutes the time that a car last reported, and a unit test gave the same warning from that. A report now judges the clock only until that is stepped. So a clock that
jumps alone is named at the next report, and not at once. Asking the other relays lost on paper, because their hellos carry their cars' old times too. Dates are chosen as before.

**Two failures of the test.** In 2 of its 7 upgrades, a view was lost while a relay was replaced. Both shared their cores with other real-time runs, and the second fell in the time of stolen cores.
A run that also watched for stalls saw almost none, and lost no view in nine restarts of relays. Nor was one lost at 28 restarts in the larger fleet. So we blame the machine, which is not proved. The demand stays.

## The packages

All three were installed with `apt` on a throw-away copy of the system that had no checkout. The [first day](../docs/first-day.md) was followed on five network namespaces, with the drawn road for a camera and
a file for a screen. There was no systemd, so each unit's command was run as its user. Video came before there was a modem, and then repairs and a bill. The fleet on one machine, `sim` and `demo` worked as written.

## The cases

These are the finds of earlier checks from outside, on real processes. This is one run of the whole list at 8adce439, with the copies below.

| cases of | held | broken |
| --- | --- | --- |
| `clients` | 24 | none |
| `closing` | 11 | none |
| `connectors` | 19 | none |
| `core` | 9 | none |
| `counts` | 5 | none |
| `crowd` | 13 | none |
| `fleet` | 5 | none |
| `keys` | 16 | none |
| known bugs of 0.4.0 | 6 | K4, J35 |
| `ledger` | 8 | none |
| `networks` | 7 | none |
| `operator` | 19 | none |
| `pictures` | 18 | none |
| `review` | 6 | none |
| all | 166 | 2 |

K4 and J35 are [limits](../docs/requirements.md#what-software-cannot-see). In K4 our fixes are a lane off for good, and so equal those of a car that is behind the one shown. In J35 a source falls from its floor of 90% to 2%, and
a window reaches 11.9%. [No sender could prevent that](bugs/J35-dark-source.md) and still buy a repair.

| case | why the original fails | the copy |
| --- | --- | --- |
| K14 | A camera now needs `capture_delay_ms`, so its car never started. | It gives 0.5.0's default of 20. |
| clients-6, clients-16 | The rig's texture is a linear hash, and after 12 pictures 98% of it is back within 2 grey levels. That loop is withheld in a moving car. Otherwise it gets a label, which the script takes for a lost view. | The texture does not repeat. |
| the rigs of `closing` and `keys`, and operator-12 | They deliver a city file that was edited and not signed. | They run `sign-city`. |
| operator-3, operator-13 | A bill is unsure after every disk has been restored. | They delete `stamps-seen`, as the manual says when no car drove after the backup. |
| closing-1, with `undo` | Six new sites now take shards at once, so `status` fails when they are stopped. | The bill must still be unsure or whole. A second form retires them properly, and demands a sure one. |
| connectors-6, now and then | Its gpsd dates each fix with the last whole second, so a reconnection can add a lag. Forced lags of 0.7 and 0.8 s failed, and one of 0.3 s held. | Each fix has its true time. |

A model that did not write the copies checked them, and had one assertion put back. operator-6 holds unchanged. We first signed its file, but relays now accept that edit, so the case lost its trigger.

**The worse runs.** In an earlier run of the whole list, on busier cores, eleven more cases failed or gave no verdict: clients-5, connectors-3, 4, 8, 9, 11 and both forms of 15 that count frames, and pictures-3, 4 and 20. Most showed too few frames in time,
and 0.5.0 did no better at connectors-4. Nine held in a second run, in which the copy of K14 and the other script of clients-5 failed. In a third, only clients-5 was left: 1 of 72 pictures was read to its end 0.16 ms late, and counted as missed.
That is the [known issue](../docs/known-issues.md#wrong-answers) of a pipe's reader.
