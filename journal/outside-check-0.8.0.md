# The check from outside, before 0.8.0

A second model, which wrote none of the code, read every replaced test and broke the new procedures on real processes. It found one wrong answer, which is mended, and no lost data.

Runs are of **8f86e92c** unless another build is named. Later fixes were not run. The machine was overloaded for most of the time, with a load of 20 to 460 on 32 cores.
So the verdicts on bills count, and those on times say little.

## Finds

**A sure bill was low after a copy of a 0.7.0 folder was put back.** 50bf6fe8 ignored a folder's mark of the old form, so `cp -r` and `cp -a old/. data` left no sign.
Beside an emptied disk, a bill exited 0 with 62,428 of 99,161 acknowledged bytes, where 0.7.0 exits 1. A unit test pinned the hole. An old mark is now judged as 0.7.0 judged it, and all three ways of copying exit 1.
The first attempt put back every relay's folder. 0.7.0 misses that too, and only the control showed it.

**A command waits 60 s for a home whose address has moved to a standby.** The question is on a connection that died without a reset, while the check for signs of life reaches the standby and passes.
By the code, that command then shuns the site for 240 s. `QueryClient::Session::await()` is as in 0.7.0, which was not run for this. TCP keepalive should mend it. It is open, and has no test.

Three smaller ones are open too.

- A command of 0.7.0 says that an upgraded relay "runs a release before 0.5.0". It is the command that needs upgrading.
- With no limit set, `month.bytes` in a car's status starts from zero after a lost disk, and no relay corrects it.
- By the code, `ledger --video` leaves skipped pictures out of `frames_due`. So a stream at half rate misses nothing there, and half in `summary.json`.

## Under faults

A proxy carried every datagram, and bills were judged by what it carried and what relays acknowledged. Power cuts dropped unsynced writes on real filesystems.

| what | how it was broken | result |
| --- | --- | --- |
| The upgrade of five relays of 0.7.0, twice | They were stopped, or lost power, with one lagging. Ten power cuts came in the first 200 ms of new starts. Two and then three were upgraded beside the rest. Old cars drove on. Four disks were then lost, two at a time. | Four bills, the counts of `--video`, a backup and an archive were equal to 0.7.0's, character for character. No bill was sure in mid-upgrade. 0.7.0 refused an upgraded disk. The final bills equal the carrier's count. |
| `car_limit` of 2 MB | Cars were killed, and lost power or disks. Relays lost power, and were split. | The most carried for a car was 1.85 MB. The bill lacked 66 bytes of 9.8 MB. |
| `total_limit` of 5 MB, for four cars | Relays were split two and three, with cars on both sides. Then all lost power, and cars restarted three times. | 8.6 MB were spent, where 13 are allowed. |
| A stop | `apply` was killed three times, a relay was paused, all lost power, and relays and cars lost disks. | It held throughout. Repairs resumed within 12 s beside a dead relay, whose return did not undo that. |
| The month | A relay, the sender and the viewer were in turn a month ahead and behind. A day was closed, and cars lost their disks. | No single clock began a month. The real one began though a relay lagged, and each car spent under its limit again. |
| Catching up: five far relays, 0.5% loss, two seeded days, 1,200 generated cars | Disks were emptied two at a time. Copiers, sources and bills were killed in the middle. | None of 22 sure bills fell. Every car was billed what it counted, also without its own relay and one more. |
| `ledger/load.py`, seed 883 | its own faults | It held, and billed every byte. |
| `paths/load.py`, seed 880107, harsh | 181 faults and handoffs | It held, and the late blank did not recur. All its streams are too thin for repairs. |
| `paths/load.py`, seed 880201 | 190 and 187 faults and handoffs | The first run flagged 24 unasked repairs: see the changed scripts. The second held, with 1.09 s as the longest wait for a path. |
| `paths/load.py`, seed 880202, harsh | 183 faults and handoffs | It held, with 0.99 s as the longest wait. The bill lacked 0.09% of the bytes carried. |
| `epochs/load.py`, seed 881 | its own faults | **It failed twice, and held once, when it had its cores nearly to itself.** No run gave a wrong sure bill. |

In the first of those failures, a close outlasted the script's 170 s at a load of about 170. That run moved two addresses, so the wait above is the likely cause, but this is not proved.
In the second, relays left one bill unanswered just as another case began 100 relays on the same four cores. An earlier build failed in that way too, under overload. The load should be run again on a quiet machine.

## The kept cases

On 8f86e92c, 33 cases held: all of `platforms` and `ledger`, closing-6 and 7, counts-1 and 4, fleet-3 and 4, operator-14, specs-1, 2, 6 and 7, suspects-1 to 4 and 18, and workers-6.
ledger-1 needed a second run, since its stream ended while those 100 relays ran. fleet-5, which starts them, exited 1 because a relay gave no status, and was not run again.

On a build of the ledger's branch just before db290fda, 67 of 72 held: `operator`, `closing`, `shards`, `epochs`, `tools`, ledger-2 to 8 and suspects-1 to 3.
Of the other five, ledger-7 took 64 s for its 60 under overload, and 35 s on 8f86e92c. operator-14 lacked the package. tools-3 and 6 held from 0.7.0 on a build near 375a910e, and tools-12 ends with the old wire.

## Changed scripts

Their changes were checked by nobody else.

- Each `wire.py` reads version 4, and that of `ledger` version 3 too.
- tools-3 and 6 begin with 0.7.0, and restart all relays together, as the upgrade now asks.
- `paths` forgot a request that the proxy read before any video of its frame, and then called the repair unasked. It now keeps such requests, and each must still come before its repair.
  The second run had seven such cases, and no other. The first run's record was not kept.

## Replaced tests

**Looser than before**

| test | what it now allows | what would make it as strict |
| --- | --- | --- |
| `Recovery.OrdinaryJitter…` | 20 moves a minute, where one seed was allowed 4 | a limit just over today's count for its four seeds |
| `ThreeHungryReceivers…` | 16 s until a rescue, where one start was allowed 4 | a limit of 9 s beside the expected failure, since 8.2 were measured |
| `Simulate.CellularStillRescues…` | a rescue for 50 resends, in place of 25 | a floor under the rescues themselves, from 0.7.0's count |
| `KnownBugOfUpheavals…` | an open bug with no expected failure | a new seed |
| the rolling upgrade | no check of video or of a change of sites afterwards. Its successor bounds the first bill only from above, and cars' spare copies could hide a loss | 0.7.0's bill among the recorded facts |
| `OldReleases.*` | no test of two cars of different releases was put in their place | one with a recorded offer of 0.7.0 |
| tests with a `channel_share` of 0.12 or 0.3 | by their author's word, more places and so less queueing | `built_in = false`, as `OnAFullChannel…` has |
| `RtpAgesTest` | one more picture withheld at a start, and later packets up to 50 ms old | nothing: the 50 ms still hold, and four expected failures now pass |
| the scene `pictures` | dimmed pictures are not compared between two cars | comparing those that both have dimmed |

The static analyser no longer reads tests or benchmarks. Two expected failures have new triggers (`KnownBugOfSlots.EveryReceiver…` and `KnownBugOfBills.AnAnswerIsBilled…`), and nobody showed that their causes are the old ones.

**As strict, or stricter**

- The sweeps over phases in `Recovery` and `ManySlowNeighbours`, `SlowTurns`, both `Healing` tests, `AcceptedLosses`, `FewThreads`, `Reader`, `Backlog` with `Door`, `UndatedAttach`, `FleetSettings`, `test_snapshots` and `test_operator`.
- `test_outsiders` reads memory before its own bill, and halves the relay's room. The second screen of `pictures` numbers a picture after its read (51e7bcf4), and compares the same pixels.
- The two thin-stream tests of the codec and its fuzz test have harder or more inputs, for the same assertions. Tests of colours and wording follow the product.
- `BridgedOutflows` had lost the path of kernels before 6.13, and the codec its test of every cut. Both came back after this review.
- The other deleted tests went with what they tested: older members, the poller, arrears of pictures and our VP8 decoder. Limits on hanging changed, but no test's own limit of time.

## The checker and the models

No model of a link changed. Skipped pictures now count as missed, a resend while resends are off is a violation, and three rules on skips and a car's limit are new. Those are stricter.
Urgent views excuse waits, and a place may be kept, as the promise now says. The rest is looser, or less independent.

- **A claim is believed up to what its stream really sent.** A sender that refuses to shrink can so make the channel "full", and excuse every wait. For generated frames the true size is known, and should bound the claim.
- **"Full" goes by the highest foreign load** that any car within 500 m had in 4 s, with the product's own thresholds. Places go by the mean stream, not the smallest, which allows longer waits and fewer streams.
- **Only skips that the product says it asked for are judged,** and none under a car's limit. No rule keeps frames of one packet to a full channel.
- **A generated frame may be 1,100 bytes, in place of four packets.** The generator and the checker share that fit, and no test ties it to the encoder. Simulated figures for crowded channels cannot be compared with 0.7.0's.

## Tightened after this review

- `ThreeHungryReceivers…` has its limit of 9 s, and the three tests with few places also run with frames of four packets.
- A claim is believed beyond the promised size only for a real clip, or a generated scene that is more detailed than the median. Those two cases are still open to a sender that will not shrink.
- `Simulate.CellularStillRescues…` is still looser. On its 32 seeds, 0.7.0 rescued 1,219 frames, resent 22,623 and missed 6,019. Now those are 830, 30,180 and 6,338, with the new model of frames' sizes.
  So 0.7.0's count cannot be a floor, and whether resends cost frames there needs a look.
- Another model read the change to the wait in `test_alerts`. It found the same assertions, with twice the patience for spending 200 kB.

## Not checked

Alerts, lesser keys, limits of groups or in money, `plan`, corners and roadside cameras, flashes, wanted time, urgent views, and a relay that sheds real cars were only listed or read.
A picture's age had only the three cases of `platforms`. The kept cases of cameras, screens, clients, keys, changes and the core were not run, nor anything on several machines or ARM64.

# The second check

Another model that wrote none of the code did it again, after the new designs had landed. It found three ways to a sure bill that was low, all in one change that was an hour old, and pages that never fired. Those were mended.
One wrong answer of the library is still open, and is told under [the last build](#the-last-build). It found no lost data. The machine's load was 45 to 260 on 32 cores, so a failure of time says little. Each run names its build.

## Wrong answers, now mended

| find | how it was shown | mended in |
| --- | --- | --- |
| A relay that had served an ended epoch was cleared if its fellows' lives had counts no higher than the mover saw. But a disk that is put back counts its lives again. | In the model city, a sure bill had 700 of 800 entries. With no restarts before the move, it waited. | 4e4a77ed, which wants equal lives. The scene is `FellowsThatRestarted`. |
| Three homes moved only with all three seals. So with one down, a city of nine kept a cover of one disk. | epochs-1 lost its verdict. Without its wait for the move, a sure bill had 12,391 of 41,197 bytes on real processes. | 4e4a77ed, which drops that rule. |
| Under that rule, a third relay that was retired and taken back let three serve an ended epoch. | In the model city, with two disks put back and the current city file. | the same |
| With the manual's Prometheus config, which scrapes once a minute, no page fired when repairs stopped. | `RepairsCutOff` was pending once and then gone. `RepairsRescueNothing` was never pending, while a Prometheus at 15 s paged after 211 s. The tests scraped more often. | bb016929. At the default pace the two then paged after 150 and 210 s. |
| After cars had parked and the relay with their goodbyes restarted, `status` exited 1 and said that cellular was cut. | The stream's second relay gets no goodbye, and the first had forgotten its own. | bb016929, on which two such fleets stayed at 0. |

Each of the ledger's three came from reading the change against its own argument. Its seeded test had passed, because it left out the shards that had not moved.

## From the manual alone

**A corner** (54490b61). The manual's recipe works as written. So does an enrolled roadside camera with a real clip, from both ends of its approach, through a turn, while we wait at the line, and when it is killed and started again.
A crossing car was shown 4.5 s before the corner, and 6 s with a named junction and no altitudes. Nothing was shown for a bridge, a street 22 m to the side, an oncoming car or the camera's own road. Fixes were exact.
The plan's solid cone read as an arrow that pointed the wrong way, and the view began sooner than the manual said. Those and three small finds went to the author. The library, GStreamer and a frozen roadside camera were not tried.

**An operator's jobs** (three relays and four cars, from just before cb5204e1). A stop took 2.3 s and its end 4.3 s. Under a limit that an operator's key had set, a car stopped at 821 kB of 1 MB, and resumed 8 s after that was raised.
`plan` and `measure-cell` work as written. Bad limits, requests and options were refused with the cause, and a hostile group's name stayed text on the page and in CSV.
The console named a cut of cellular, and dropped large datagrams, within a minute. It showed a stopped car at 15% of its limit, from a reading that it kept for six minutes, and gave figures of two ages under one `as_of`. The author mended those and five small ones.
A shared total was set but not reached. Twins, the token with TLS, and Grafana were not tried.

## Broken in the middle

| what | how | result |
| --- | --- | --- |
| Three relays of 0.7.0 are converted (7a2c95e1) | One lagged. Twelve power cuts came in the first second of new starts, and two disks were then lost in turn. | Four bills, a backup and an archive equal 0.7.0's, character for character. |
| They grow to six | Eight power cuts under load, three of them while shards moved. Then two old disks were lost. | None of 32 sure bills was low. |
| The timer's first run | It was killed six times, three of them with two relays. | Totals stayed, and the bill equals the 893,590 bytes carried. |
| The radio's keys (7a2c95e1) | A fleet of 0.7.0 rotated its key, with kills of `rotate`, `apply`, all relays and the cars. | No view was lost while its cars ran, and the public keys went out of use. |
| AF_XDP on veth links (7a2c95e1) | A kill, a link down, no carrier, a link made anew, new MAC addresses, no route and an MTU of 1,000. | It served again each time. Bills equal the cars' side's counters, but for 360 bytes at the small MTU, where those do not see all fragments. |
| The console (cb5204e1) | A relay died between pages, two lost their disks, and it was killed itself. | Its bill equals the ledger's, and then is unsure. An old cursor gets 410. |
| `epochs/load.py`, seed 881 (7a2c95e1) | its own faults | It held at the first try, and billed every byte. |
| `paths/load.py`, seed 880301 (7a2c95e1) | 208 faults and handoffs | The five promises held, and every byte was billed. **It failed on two resends:** see the first row below. |

## The kept cases under overload

On 54490b61, 69 of 73 held, of `epochs`, `shards`, `closing`, `ledger`, `platforms`, `operator` and `tools`. Of the rest, epochs-1 and operator-10 are told of here. platforms-5 lacked a program, and held on 7a2c95e1.
shards-3 held in two tries, and had no verdict in its third.

On 7a2c95e1, 92 of 105 held, of `keys`, `changes`, `fleet`, `suspects`, `specs`, `counts`, `paths`, `core`, `blanks` and part of `crowd`.
keys-10, changes-13, changes-22 and suspects-19 failed at a load near 200. changes-22 then held in eight more runs, and its failure is not traced. Nine had no verdict, since their scenes did not come about.

## The last build

These runs are of **6337b9db**, after the last fix, at a load of 20 to 80.

| what | result |
| --- | --- |
| `paths/load.py`, seed 880302 | It held through 189 faults and handoffs. Every byte was billed, and the longest wait for a path was 0.94 s. |
| `paths/load.py`, seed 880303, harsh | It held through 189. The bill lacked 0.03% of the bytes, and the longest wait was 1.06 s. |
| `epochs/load.py`, seed 881 | It held, with 77 sure bills, and billed every byte. |
| The conversion, growth and timer above, with another seed | They held, and the bill equals the 988,990 bytes carried. |
| 246 of the 321 kept cases | 238 held. Among them are epochs-1 as it is written, shards-3, and the four that had failed under overload. |

The other eight are these.

| case | what happens |
| --- | --- |
| clients-9 | **It is a new wrong answer.** `SidelinkAdvice.safe` named a frame that the viewer never got, 1 to 6 times in 2,950, in all four runs and in the control. The library from before the new designs passed three of three. By the code, a crowded channel's presumed frames now count as decoded, which costs frames and tears none. No page says so. |
| platforms-5 | **It fails, also on quiet cores.** Under a quota of one core, bills cut rescues from 100% to 83 to 85% in three runs, where 90% are wanted. The control holds. 7a2c95e1 held once and failed once. |
| clients-4 | The script tells `VIEW LOST` by a dark luma, and the changelog has made it lighter. No old road stayed. It needs a copy that goes by colour. |
| clients-5, two scripts | They had too few pictures for a verdict, and the one that was tried on quiet cores too. This is not traced. |
| K4, J35, workers-8 | The first two fail, as known. The third, which is a known failure too, had no verdict. |

Another 58 held only on the earlier builds, and were not run again. These 17 have held on no build of this check: operator-10 and 14, crowd-9 to 13, K14, K15, fleet-5, specs-4 and 5, tools-3, 6 and 12, changes-12 and suspects-7.
Only operator-10 failed. The rest were not run, or had no verdict. Nothing ran on several machines or on ARM64.

## Open, for the bug round

- A sender that reads two requests for a packet in one late turn resends it twice, 0.2 ms apart. The manual allows one for each round trip.
- A car that was parked through a rotation of the fleet's key, or lost its disk, cannot read the radio. It still says that it is ready. Its reason blamed only the sender, and now names `credentials.csv` too, which mends it. Every upgraded fleet must rotate once.
- If the timer's first run is killed inside the period of unused days, later runs close those one by one.
- Two relays whose logs are damaged send each other 27,000 to 54,000 datagrams a second, and `status` blames the backhaul. 0.7.0 does so too.
- Entries now stay in the log through a clean stop. A flipped bit there puts every shard in doubt after a restore, where 0.7.0 had folded them and gave a sure bill. So our copy of operator-10 fails, though it gives no wrong answer.
- `status` exits 0 while repairs rescue nothing.
- With `datapath = "xdp"`, `workers = 0` is refused without the reason.

## Changed scripts

Nobody else has checked these.

- Each `wire.py` reads version 4. Those of `paths`, `core` and `workers` take the veil's offset from capture stamps, by the rig's own `fleet.key`.
- `paths` keeps a request that comes before its frame's video, as in the first check.
- `workers` gives the generator `--rounds-per-s` in place of `--heartbeats-per-s`, with the same figure.
- operator-10 flips its bit in the first block, or in the log if there is none, since the table `entries` is now empty.

## Replaced tests and rules

Every change to an existing test or to the checker since d48b8ff1 was read. These are looser, and the rest are as strict or stricter.

| test or rule | what it now allows |
| --- | --- |
| `Corners.ACarOnTheCrossStreetIsShown` | A car that reaches the crossing as we do is shown 2.2 s before it, in place of 3. After this review, the 3 s are an expected failure. |
| a wait on a full channel | In a run's last second, fullness a second earlier excuses it. A stream beyond 500 m counts if it is decoded. |
| `shrunk_without_trouble` | Lasting misses excuse smaller frames, from a share of 1.5%, where the product aims at 4%. |
| the search's 200 seeds | A quarter have limits, whose barred spells are excused. A barred car that was killed has more slack in its counts of frames. |
| `FullChannel.AStreamAtItsCarsLimit…` | It has an easier scene and may drop 39 frames in eight seeds. The old scene is an expected failure. |

Two bounds of `test_alert_rules` had been eased without a word, and are as before since 08faf439. A generated frame may now be 880 bytes in place of 1,100, by the codec's new measurements. So simulated figures for crowded channels cannot be compared with earlier ones.

# The third check

It came after closed days had become files, closes had got drafts, backups a folder, and bills a cut. Again the checker wrote none of the code. It found **no wrong answer and no lost data**, but one way to stop the whole ledger, and one kept case that fails. Both are open.
Until [the last build](#the-last-build-of-the-third-check), the load was 50 to 230 on 32 cores, and the programs were those of the authors' branches, shortly before they landed.

## Finds

| find | how it was shown | state |
| --- | --- | --- |
| **If most relays each lack one day file, all 256 shards stop for good.** That holds though the files are of different shards, and each has four sound copies. `status` says that `ledger.db` is damaged. | One file was deleted on each of five stopped relays. No bill was sure afterwards. Copying the files from other relays cures it. | **Open.** It has a row among the known issues, and no expected failure. |
| The first mend gave up a bad file at once. With `days` gone on all five relays, they then recorded a loss past the cover, so open days stayed lower bounds after a full restore. | The same script, on 36c9f690. | That mend was taken out. |
| A relay with many bad files mended one every 3 s or more, with its whole disk out meanwhile. | A folder was copied back just before a power cut, which left its files empty. It was not ready after 60 s, in two runs of two. | Mended. One of those seeds then went through 47 faults on 36c9f690, until a time limit of ours ended it. |
| The console's manifest had a read-only root and no volumes. Bills, senders and a car's hours gave 503, and no stamps were kept. | The image's programs ran with the manifest's mounts. | Mended in d1be630b. |

## Broken in the middle

A proxy recorded every datagram of eleven real cars. Each sure bill, of any grouping and of one car or all, had to hold all that was acknowledged before it began, no more than was carried, and no less than any earlier bill.
A closed day had to read the same ever after, from relays, archives and backups. Power cuts dropped unsynced writes on ext4, those of day files included.

| what | how | result |
| --- | --- | --- |
| Four closed days that 0.7.0 wrote, with adjustments, are converted | A relay was down for most closes. Twelve power cuts came while files were being written. Six runs, on three and five relays. | Twelve bills and 0.7.0's backup were equal, character for character. |
| The same with about 625 cars in a shard's day, so that files have three pages | Five days were seeded, and 0.7.0 closed four. Fourteen power cuts, four killed closes of the fifth, and then every disk replaced in turn. Two runs. | Thirteen bills were equal at each stage. |
| Closes and backups into a folder, under load | They were killed or run twice at once. Relays lost power, were paused, emptied or put back, and had files flipped, cut, swapped or deleted. | No check of a bill failed. The last bills lacked at most 210 bytes of the carrier's count. |
| A restore from that folder | Every disk was lost, or every `days`. Restores were killed and run again. | No bill was sure and wrong meanwhile, and all were equal afterwards, but for the doubt under the mend that was taken out. |
| Bills at a cut, and numbered keys | 3,400 generated cars on two of five relays, with kills, pauses, 10% loss, lost disks and an early close. Two runs. | No car's total fell in 81 bills of the fleet, 173 of one car and 7 backups. Both last bills equal the cars' own counts. |
| Growth from three, and the timer | As in the second check. | It held, and billed all 1,098,234 bytes. |

Of the ledger's kept cases, 80 held on those builds. closing-6 and specs-4, 5 and 7 had no verdict.

## From the manual alone

These runs are of 96ee2530.

- **A shared limit.** Two cars stopped at 1.08 MB of their group's 1 MB, while the others went on. `status` and the console said so, `LimitReached` paged, and repairs resumed within a second of a higher limit.
- **Two cars with one key.** `CarTwins` paged after 60 s at Prometheus's default pace, and `status` and the console named the car. `status` exited 0. A minute after the revocation the page had not yet ended, and it was not watched for longer.
- **The console with a token and TLS.** It works as written. A missing or wrong token got 401, and five wrong ways to start it were refused with the cause.
- **A corner through the library and GStreamer.** Both showed a roadside camera with its banner and plan, from 94 m before the corner.
- **A frozen roadside camera.** An empty street was shown with a counter, with direct noise, and with neither, in which case it was unverified. The last picture came 5 to 93 ms after the freeze, and the screen said `CAMERA FROZEN`. With a counter or direct noise, some pictures were also labelled unverified; which ones was not recorded.
- **Containers.** The archive's program made a fleet and ran its cars. The image's ran three relays with no config file, as user 65532 in a read-only root, and one took a changed city file by itself. No container engine or kubelet ran, and the mended manifest was not tried.
- **The console with 60 relays** (b857e13f, with no cars). For half a minute it showed just the two dead ones as down, and its map was legible in a desktop browser.

## The short manual

Every page for users was read against the list of promises. No promise and no step of the upgrade was lost. These sentences were:
that `sidelinksrc` can show a corner, that a car's month changes only when two clocks agree, how rarely a car at its limit asks for news, and that no frame is withheld to stop flashes. The first two are back.
The pages for developers were not read again, but for the ledger's two.

## Changed tests and scripts

Every change to an existing test since fabad1ac was read. No rule of the checker changed.

| test | verdict |
| --- | --- |
| The lab's record counts a radio without its timing as a blackout | It is looser, and rightly so. The expected failure that this hid had been deleted. It is now a passing test, with 12 of its 60 seeds. |
| A sender's deposits in a burst | The bound had been kept, but the scene eased from 86% loss to 60%. Both scenes now run. |
| `AFileThatABillFindsAltered…` | It also passes if the scrub finds the file first, so it no longer always tests the bill's own check. |
| `test_bills` under AF_XDP | Five cases are skipped there. With sockets it is as before. |
| All others | They are as strict, or went with the code that they tested. |

Nobody else has checked these changes to our copies of the cases. tools-3 and 6 restart all relays together, as the upgrade asks. closing-6 pauses its closer, since bills now outwait one that runs.
The lead's change to `test_dates` is as strict too.

## The last build of the third check

The first round was of **ba965d30**, and the second of **b857e13f**, whose ledger is the same. The first ran too much at once, and with others' runs it used up the machine's 32,768 process ids.
One `sidelink ledger` has up to 2,300 threads, by its author's count. The runs that this spoiled, or that were ended early, were repeated in the second.

| what | result |
| --- | --- |
| clients-9 and platforms-5, which failed in the second check | Both hold. |
| `paths/load.py`, seeds 880301 and 880303 (harsh) | They held through 211 and 192 faults and handoffs. The bills lacked 0.05% of the bytes or less, and the longest wait for a path was 1.15 s. |
| `epochs/load.py`, seed 881 | It held, with 119 sure bills. |
| 3,400 generated cars under faults, with a third seed | No total fell, and every car was billed its own count. |
| The three conversions, then closes and backups under 48 faults | The converted bills equal 0.7.0's. None of 186 sure bills, 114 of closed days and 31 backups broke a check. The last bills lacked 210 bytes each. |
| A different file gone on each relay | **It fails, as the known issues say.** Their remedy works. |
| `days` gone on all five, and then a restore | **Our check of sure bills failed.** The open days were in doubt for missing stamps, where the earlier build gave sure bills. That is what the manual says past the cover, but the difference is not traced. |
| Every disk lost, and killed restores | Each closed day read as before, and all bills did once `stamps-seen` was deleted. |
| 80 of the ledger's kept cases | 79 held. **epochs-8 failed in both rounds.** |

In epochs-8, sites that are 150 ms apart are replaced while bills are read. The first failure was of 1 bill in 29, during the shortage of process ids.
The second was of 1 in 38, with no shortage: two homes "know other homes of the shard", a third was catching up, and the bill gave up. It was unsure, and not wrong.
The case had held once on the ledger's branch, and 0.7.0 held it once beside other runs. So it may be new, but that is not shown, and it is not traced.

**Not run on the last build:** specs-3, 4, 5 and 7, operator-14, tools-12, the growth from three, and about 230 kept cases of other areas. specs-7, a close over a slow uplink, has had no verdict since closes began to send files.
**Not run at all:** `--upload`, Grafana, several machines and ARM64. Erasure is not built.

# The fourth check

Again the checker wrote none of the code. It ran all the kept cases on one build for the first time, and then checked [the last build](#the-last-build-of-the-fourth-check).
The first build was **35a9f257**, with five cases at a time on eight shared cores, while the machine's load was 80 to 350. It gave **no wrong answer and lost no data**. It showed one stoppage that is new since 0.7.0.

## All the kept cases on 35a9f257

Of the 321, 306 held at their first run. These are the other 15.

| case | what happened | among the known issues then |
| --- | --- | --- |
| specs-7 | **A close over an uplink of 1 Mbit/s gave up** after 80 s, with 2 of 256 shards done, and left its day without a sure bill. 0.7.0 held the case at the same load. | no |
| epochs-8 | **2 of 17 bills gave up** while shards moved. They were unsure, and not wrong. | yes, without a test |
| keys-10 | Under a flood of attaches, 2 of 8 cars had no path within 6 s, where one is allowed. The load was 350. | no |
| fleet-5 | Some of its 100 relays gave no status, at a load of 250. Those that did had the right city file, and the bill grew. | no |
| K4, J35 | They fail as in every release: a lasting GNSS error picks the next lane, and a source that falls below its floor passes the cap (11.7%). | no; the requirements state both limits |
| connectors-4, clients-5 (two scripts) | They had too few pictures for a verdict. | |
| workers-8 | Our copy gave the generator an old option. With that mended, it held. | yes |
| tools-12, changes-12, suspects-7 | They mix members of two releases, which the new wire refuses, so they have no verdict. They hold with this release in both roles, which shows little. | |
| specs-5 | Its camera is withheld as frozen, as in 0.7.0, so it has no verdict. | |
| operator-14 | It was not run, for want of a package of this build. | |

## Issue 80, point by point

These runs are of 35a9f257 too.

| point | what was run | result |
| --- | --- | --- |
| 1. Late pictures | platforms-2, also with `stall`; platforms-3, also with `slow` | They and their controls hold. |
| 2. `chgrp` | platforms-1 | It and its control hold. |
| 3. Bills behind IPv6 | platforms-4 | It and its control hold. |
| 4. `reconcile` | platforms-7 | It and its control hold. The new forms of dates and files, and health checks, were not tried. |
| a quota of CPU | platforms-5 | It and its control hold. Find 6 of that folder has no script, and was not tried. |
| 5. The worst drivers | the users' trial `unseen_misses.py` | With a viewer refused, the ledger says that 21% of the time had no view, where 0.7.0 said 0.66% of frames. A car with a dead camera is not ready. |
| | the same with a dead camera or a deaf radio for 25 s, and then a sound stream | The ledger has all 38 s that were wanted, with the right cause. **It has them only after that next stream:** until then it said 5 s of 30, and 15 of 60. Our script wanted 25 s lost for the deaf car and got 21, which fits the frames that cellular rescued for it. |
| 6. A listener without keys | A packet socket recorded three drives of two cars, and one of two others. | No address, position, part of a key file or five bytes of an offer were common to the drives. With 0.7.0 all four were. An offer with a fix has **273 bytes, where it had 272.** The time to join was not measured. |
| 7. Stoppages | Three and four relays lost power after `site set`, and the two new sites were late. | Acknowledgements and sure bills went on. **Narrower forms of both stoppages are still open,** as `KnownBugOfLateSites` and `KnownBugOfMoves`. The hung disk was not tried on real processes. |
| | the timer, killed six times; suspects-14; `status` after two lost disks | The first days were closed, the case held, and a restore is advised before `doubt`. |
| 8. Resends that are off | read only | `OnceRule.NothingIsResentWhileResendsAreOff` tests it. |
| 9. The report | The reports of seeds 12300000112, 142 and 154 were read in Chromium. | They name C-V2X and slews, and the sentences that were read are whole. The demo was left to the project's own tests in a browser. |

Those three seeds break promise 5 on C-V2X, as they did in 0.7.0, with clauses that the known issues list. Seed 12300000134 now passes.
The listener's script failed three times, on runs of bytes in watched streams. They were the generated frames' sizes, which follow from the car's number, and then a random byte beside a constant. It now uses the drawn road, and asks that a run recur.

## Released data

The project's tests open files that releases wrote in formats 1 to 6 and 8. We also read each with the shipped command, beside the bill that its own release printed.
Formats 2, 4, 5, 6 and 8 are equal in every field. Format 3 has the same total, and gives its sites to one adjustment. Format 1 has the same counts, and bills 0.5% more, since unbilled downlinks are no longer subtracted. 0.7.0 gives those same two totals.

Five relays and nine driving cars of 0.7.0 then followed the changelog's five steps, and nothing else. All 35 bills meanwhile were sure, and none fell or lacked an acknowledged byte.
A closed day and the backup read as before. **Each car's last bill equals the carrier's count,** which was 1,534,104 bytes in all.

## Under faults, on 35a9f257

| what | result |
| --- | --- |
| `paths/load.py`, seed 880107, harsh | It held through 175 faults and handoffs, with no late blank, and billed every byte. |
| `epochs/load.py`, seed 4103 | It held, and billed every byte. |
| 3,400 generated cars, seed 4102 | No total fell, and every car was billed its own count. |
| Conversion, growth from three and the timer, seed 41 | They held. |
| Conversion, closes, backups and restores, seed 4101 | No bill was wrong. **One missing day file on each relay still stopped all shards,** as was listed. After `days` was lost everywhere, a restore gave sure bills. |

## Two changes to the lab that nobody had read

**Under `sim`, day files travel in no time.** No rule is looser. But no simulated home lacks its closed days for long, no fault comes in the middle of a transfer, and files put no load on the backhaul.
So the search says nothing about those. The ledger's model tests them with transfers of a minute, and so do our runs on real processes. Nor does `sim` have a command's uplink, which is where specs-7 failed.

**Generated frames with `built_in` claim the built-in codec.** So senders presume them decoded on a crowded channel, as they do the real encoder's. The checker still fails a frame that is shown without its references, so no violation is hidden.
The shipped scenarios' figures for crowded channels are therefore those of our encoder. A program's own encoder gets no such presumption, and may do worse there.

## The mends, broken in their middle

These runs are of 31bb6f2a, which has the mends of day files and of the close's uplink. The load was 90 to 185.

| what | how | result |
| --- | --- | --- |
| specs-7 | as it is written | It holds. The close was still at work when the script's time ended, as in 0.7.0. |
| Bad day files | Up to four of the five copies of every file were deleted, cut or flipped. Eight power cuts came while relays fetched them, and cars drove. | Every bill was right or unsure, and all files came back. |
| A file that no relay has | Its archive was restored on one relay, after killed tries, and two relays then lost power. | Only that day was unsure meanwhile, and cars were still acknowledged. The last bill equals the carrier's count. |
| Bills that wait for a close | The close was paused or killed, and a relay lost power. | They were sure and right after the pause. After the kill they gave up in 12 s, and said what to do. |
| Conversion, closes, backups and restores, on five relays and on three | as before | Both held, also with a file gone on each relay. |

## Changed tests and rules

Every change to an existing test, to the lab's models and to the checker since 35a9f257 was read. These are looser, and the rest are as strict or stricter.

| test or rule | what it now allows |
| --- | --- |
| the tests under ARM64 | They leave out each test that takes over a second of CPU natively, and the ledger's conversion. Which tests those are can vary with the machine. |
| `ChannelUse::is_ending_its_wait` | A frame that goes unsent as a wait ends is no longer taken for a yield. It still counts as missed, and a real yield is judged as before. |

`FarHomes.AnEntryOfABusyRelay…` now draws its numbers in x86's order everywhere. The other order gave 150 bytes, where under 150 are allowed, so that bound has no margin.
The dense jam's passing test first had 6 of the 20 seeds of its expected failure. All 20 pass, and it has them again.

Nobody else has checked two more changes to our copies of the cases. `clients` tells the lost view from a grey notice by its colour, since their luma is now alike. workers-8 uses the generator's renamed option.

## The last build of the fourth check

The release's code is **31bfdd1a**. Its product differs from that of 192bf783 only in when AF_XDP reads the machine's addresses, so runs of both count here. The load was 10 to 95.
There was **no wrong sure bill, and no acknowledged byte was lost.** One run failed.

| what | build | result |
| --- | --- | --- |
| `paths/load.py`, seed 880107, harsh | 192bf783 | **It failed.** One uplink of 210 bytes was not billed, which is 0.28% of that thin run's 76 kB. The script allows 0.1%, and promise 4 allows 0.5% with faults. No view blanked late. |
| the same, repeated to keep its record | 192bf783 | It held, so **the failure is not traced.** That car still held 15 entries in the failing run, and 14 in the three that held, so it may only have been waiting to report. |
| the same seed, once | 31bfdd1a | It held, and billed every byte. |
| Three relays on AF_XDP, with kills and changes to their links | 31bfdd1a | Repairs always came back, and six bills equal the count at the cars. After an MTU of 1,000, one car's was 460 bytes over it. That fits 23 fragments' headers, which our counter does not see. |
| `paths/load.py`, seeds 884303 and 884307 (harsh) | 192bf783 | They held through 225 and 159 faults and handoffs. The bills lacked 75 and 0 bytes, and the longest wait for a path was 1.01 s. |
| `paths/load.py`, seeds 884403 and 884404 (harsh) | 31bfdd1a | They held through 196 and 136. The bills lacked 0 and 406 bytes, and the longest wait was 1.13 s. |
| `epochs/load.py`, seeds 4302 and 4402 | both | They held, with 47 and 78 sure bills. The last bills lacked 0 and 63 bytes of about 2.4 MB. |
| 3,400 generated cars under faults, seeds 4304 and 4405 | both | No total fell, and every car was billed its own count. |
| Conversion, closes, backups and the three disasters, seeds 4301 and 4401 | both | They held. The last bills lacked 0 and 210 bytes of about 3.5 MB. |
| Bad day files and waiting bills, broken in their middle, seed 4305 | 192bf783 | It held, and billed every byte. |
| The upgrade by the changelog's steps, seed 4306 | 192bf783 | All 55 bills were sure, and each car's last equals the carrier's count. |
| Formats 1 to 6 and 8; the listener; late sites; the advice to restore | 192bf783 | They were as on 35a9f257. The listener's script now passes. |
| epochs-8 | both | It holds: none of 57 and 72 bills gave up. |
| specs-7, keys-10, fleet-5, connectors-4, operator-14, suspects-14 and `platforms` | 192bf783 | They hold. |
| clients-5, both scripts | one on each | They hold: see below. |

**Our copies of the cases could not read a dimmed picture.** A view that comes and goes is now dimmed, so `clients` and `screens` took its bar code for damage. That left one script of clients-5 without a verdict since the second check, and could have hidden a stale picture.
Their readers now take both forms, and nobody else has checked that change. The other script of clients-5 also needs idle cores: it had 18 and 20 pictures beside other work, and 86 alone.

epochs-3 holds, but shows less than it did. It knew a sealed shard by a backup that failed, and backups now wait. Its whole run took 42 s, with six backups, so none can have waited for the 30 s of that bug.

The changes to `tests/outside/video.py` and `test_slow_computer` are as strict. The first reads a dimmed label only within 1.05 s of a blank.

### Where each of the 321 kept cases last held

The whole list takes about 35 minutes, five at a time, so it did not fit after the last fix.

| build | cases | which |
| --- | ---: | --- |
| 31bfdd1a or 192bf783 | 216 | all of `operator`, `ledger`, `closing`, `shards`, `epochs`, `keys`, `clients`, `screens`, `networks`, `threads` and `platforms`, and most of the rest that concern relays |
| fea92253, before the last changes to the channel, to stops and to commands | 79 | `core`, `paths`, `blanks`, `pictures`, `inputs`, `counts`, `review` and all but one of `connectors` |
| 35a9f257 only | 20 | K6, K8, and some of `crowd`, `fleet`, `specs`, `changes`, `suspects` and `workers` |
| none | 6 | K4 and J35 fail, as limits that the requirements state. specs-5 no longer reaches its trigger. tools-12, changes-12 and suspects-7 need the old wire. |

No kept case that was run on fea92253 or later failed. The manual does not yet say that a car's time without a view can reach the ledger only with its next stream.

**Not run at all:** several machines, ARM64, a container engine, `--upload`, Grafana, the console and the demo by hand, and a fresh clone.
