# Review of the rules and tests that changed before the release of 0.6.0

**Covered.** Every change to an existing checker rule, test, promise or condition from dd6f48e7 to 48e0e565, and the changed copies of the old cases on real programs.
The reviewer is a model that wrote none of it, and went by the diff unless a figure is given. No existing scenario or CI step changed.
Most new tests were not read, and nor was the model of NR-V2X.

## Looser, and accepted

| what | verdict |
| --- | --- |
| `direct_video_interrupted` allows more time for decoding | The old rule demanded frames that the simulator's own charge made stale. The new allowance is an upper bound on that charge, of at most one more `decode_ms`, in `sim` only. A test pins both sides. |
| The doubt about the sender's clock | It counts only that viewing's feedbacks. That is right after a restart, which loses the earlier ones. After a mere rejoin it is a choice. A test pins both sides. |
| `Reserve.TheHungrier...` | It is still exact, but an overdue rescue may now spend a failover's 1,700 bytes. That was measured against 01850aec, with the path's other changes, on seeds from 5001. The known scene of a thin failover broke the 2 s in 20 of 60 seeds before, and in 10 after. An early failover at 0.5 Mbps took 1,307 ms at worst before, and 1,300 after. |
| The case `new_sites_vouch_for_empty_shards`, with `undo` | `status` need not pass once six of nine relays are stopped. The copy had dropped that check for its control too, and it is back there. A new variant demands a sure bill. |

## As strict, or stricter

- `Forks.AnyHistoriesMerge...` has lost its excuse. Three tests of vouching went with that code.
- Six expected failures became plain tests with their scenes and limits: three wrong bills, whose scenarios are byte for byte the same, the millionth entry, a hungry receiver, and rescues beside resends.
- The expected failure of slow decoding became a plain test of the same scene, which passes by the looser rule above.
- The rolling upgrade also checks readiness and a sure bill after each relay. The tests of outflows, marks and paused pipelines gained variants.
- The page of promises was reworded, with the same figures and exceptions. The table of conditions was regrouped, with the same rows.
- The search draws NR-V2X only from seed 10000000000, so older seeds keep their scenarios.
- The other copies of cases follow the manual: they sign the city file, delete `stamps-seen` after a whole restore, and declare the camera's old default delay.
  Two have inputs that are now valid: a texture that does not repeat, and fixes with their true time. No limit, duration or seed changed.

## Conditions that are new or wider

| condition | verdict |
| --- | --- |
| A retired key's revocations are obeyed | It stands, since a car cannot tell them from the operator's. It was a known issue, and nothing was mended. |
| A car that nobody hears loses its disk with its only relay | It stands: no count is left. A test shows both sides. |
| A relay has heard another clock since its start | It stands, and only the day is wrong. |
| No attach is held until over a minute after midnight | Partly a choice. The proof covers only a relay that has forgotten the attach, and the minute is ours. Only the day of 93 bytes is wrong. |
| Relays of 0.5.0 answer every held attach | It stands as a fault of that release. Its test is of the budget alone, and runs no such relay. |
| A shared queue under a driver without stamps | Narrower than before. |
| C-V2X needs 40 MHz and short windows | These are figures of a model and of this design, and no proof. |

## Moved, and not mended

Three lines left the known issues with no fix and no expected failure. The overlay's data is missing beside a car of 0.5.0, which the manual says.
The check from outside can call a timely repair late on separate machines, and never runs under the sanitizers, which its own page says.
Two wrong answers were first met with a line in the manual. The paused pipeline that records has since been mended, and the relay on an empty disk has an expected failure.

## The last changes

A second model, which also wrote none of it, read a2e44da3 to febe1df0. It went by the diff unless a figure is given, ran no test suite, and did not read every new test.

**One serious objection.** Since e40333a8, a program that has its own encoder and decoder, and follows 0.5.0's header, is shown no frame.
The library cars of the check from outside showed 87 of 87 frames before it, and none of 87 with it. It also blanks viewers that draw the warning from `on_show`,
and pictures that their sender has labelled. The library's tests were changed to make the new calls, and the rigs of the old cases were not.

| what | verdict |
| --- | --- |
| The census leaves out a car that has given up its place. | It stands, since video counts whatever is claimed. The seed and its clause are unchanged. |
| `still_held` covers deposits that another car keeps. | It is looser, and promise 4 allows entries that a car still holds. But it asks whether a relay answered the keeper, and not whether one was in reach. |
| Cellular's gain beside resends is summed over 32 seeds. | It is as strict, and still close to chance. Seeds 101 to 196 missed 7,315 frames against 8,123, a gain of 8.4 a seed with a standard error of 8.2. |
| The tests of a hung disk, an RTSP camera and a refilled ledger were changed. | Their final demands are the same. Each waited for something that a sound product need not do. |
| The ledger's model waits for a moving shard. | It is as strict, since the real client waits too, and no demand on a bill changed. |
| The lost attach's expected failure has no midnight. | It stands. It demands the same breach, and its row stays. |
| The expected failures of short streams, held attaches and an empty disk now pass. | They keep their scenes and demands. OpenSSL's old check passes too, and a new one shows what is left. |
| A relay that nobody answers admits revoked members. | The proof holds while no informed peer is in reach. The half second is a choice, and so is a resumed relay's wait for a courier. |
| A dead retired relay is waited for. | The counterexample holds for sure bills, but not for acknowledgements, so the row rightly stays a known issue. |
| The copies of the old cases | The verdicts above stand. |

The rule of e40333a8 was taken out after this review, and its known issue restored.

## The changes after 0bce6011

A third model, which wrote none of it, read the code and tests from 0bce6011 to 19f73272, and the changes that keep a test's cores awake and list links without the kernel's lock.
It did not read the shortened manual. None of those needs to be reverted. No promise changed, and no existing test has a new limit, duration or seed.

| what | verdict |
| --- | --- |
| `still_kept` finds a line's last datagram once. | It is as strict, since it finds the same one. |
| The planted refusal of repairs | Only its context changed. |
| Seeds 840000369, 857000219 and 857002273 now pass. | They keep their clause. The first two bugs are only narrowed, and each rightly keeps a row and has a new expected failure. |
| A burst that loses every deposit of a lone stream is a condition. | The proof holds for any finite number of copies, but 40 a second is our choice. With 86% lost, seeds 501 to 540 had 21 short bills before, and have none. |
| An older folder's revocation reaches a relay that was cut off. | It is mended, and has tests. A delivered city may now lack records that came alone, and those stay in force. |
| A relay whose peers are slow as it starts is a condition. | This is partly a choice. The promise bounds the wait at 2 s, and the half second is ours. The row says that it then learns from a peer, which needs a delivery in that fleet or a peer that was silent at the start. |
| A blind viewer's tries are longer, and its last goes elsewhere. | No promise broke before or after, in 240 runs with a blackout and all relays out for 2 to 8 s, half of them over midnight. The author's own figures have one scenario failing in 18 of 60 seeds against 12, which was not measured again. |
| A test's cores are kept awake. | No demand changed, but the machine is kinder. Real-time tests no longer show what a core that wakes slowly costs. |
| A link's carrier is read from a list of all links. | Both ways agreed as a link and its peer went down and up. From Python, the list took 15 µs with 3 links and 276 µs with 103, against 22 µs for one link. |

The tests of `apply` passed twice, those of missed revocations three times, and the rolling upgrade from 0.5.0 once.

Two aims for deliveries are not fully shown. The 5 s for 200 relays were measured before relays merged their records, and with no history of revocations, all of which a merge now reads.
And only the procedures for keys, settings and sites run with a car parked and a relay down. After two of those, that relay must be given the city file by hand.

**One objection, to a later change.** Letting every report take the largest news first makes seed 861000489 pass, but is not shown to mend its bug. Seeds 1 to 40 of that scenario
break `ledger.incomplete` 15 times without it, by 4,564 to 14,166 bytes, and 15 times with it, by 3,038 to 8,727. Those failures were not traced, and some may be limits.
By the code, a car that nobody acknowledges now leaves out its smallest legs in place of its last. So the row must stay among the known issues.
