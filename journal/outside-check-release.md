# The check from outside, for the release of 0.6.0

This checks commits from 01850aec to c3cde6ff, and builds of `sidelink apply` and of C-V2X from before they were merged. The checker is a model that wrote none of the code.
Real relays and cars ran behind a proxy that logged their datagrams, and that log was compared with the displays and the public bills. The scripts are not in the repository.
The machine was overloaded throughout, so nothing here measures speed.

## The promises, under faults

| promise | what was run | result |
| --- | --- | --- |
| Frames are in order, whole and fresh, and a lost view blanks. Repairs cross once and in time. The cap is 8%. Failover takes 2 s. | 22 runs of convoys, of 50 to 120 s and 90 to 253 faults each: kills, pauses, cuts, lags, and old and empty disks. Eight had cars of 0.5.0, and four ran on a maker's sockets. | Fifteen held. One was find 5, and six are [below](#failures-on-a-starved-machine). The worst window was 7.28%, and no bill lacked over 0.02%. |
| What is acknowledged is billed once. No sure total falls, and no closed day changes. | Five runs with power cuts and old, empty, damaged, full and slow disks. Four with closes that were killed. | No violation. The worst final bill lacked 0.041%. Some runs had only one sure bill before the last. |
| Sites can change under load, by copied files or by `apply`. | Seven runs, with twins, undone additions and interrupted commands | No wrong bill. Three met the known issue of a retired relay that dies early, and needed `recover`. The two in which it was run ended exact. |
| A revoked member is shut out, and no other is. | Six runs of thefts, renewals and rotations, three of them by `apply` | No complaint. |
| The library shows no late or undecodable frame. | Three runs with failing decoders, and killed and paused members | No violation. |

## What is new, used from the manual

| what | result |
| --- | --- |
| I420, NV12 and YUYV in 27 mixes of size, stride, matrix and range | Colours were within 4 levels, no byte beyond a plane was read, and seven bad pictures were refused with the cause. |
| The overlay's data, with 2% loss | Every frame had its own bytes and the calibration. The place was within 4 cm, and the capture time was up to 1.8 ms early and never late. |
| Both GStreamer elements, with killed and paused cars | No stale, frozen or reordered picture, but for finds 1 and 2. |
| Settings for cars: repairs off, lower caps and lower rates | They were obeyed, survived a kill, and could be undone, but for find 7. Bills were exact. |
| 26 variants and 19 odd or bad forms of `settings.toml`, and six of `[direct.slots]` | None was misread. `slot_ms = 0.3` is accepted, though the manual names only three values. |

## Finds

Each mended one was tried again.

1. **A paused `sidelinksrc` left a road on the screen,** in 4 of 12 pauses, and showed it again at 715 ms. The first fix spared pipelines that also record. Both are mended.
2. **A paused `sidelinksink` sent an old picture as fresh.** Viewers showed it at 136 to 166 ms, since running time stands still in a pause. Mended.
3. **Acknowledged bytes were lost in a city that had grown by `apply`.** A relay on an empty disk went by its first city file, of one site, and acknowledged alone. A sure bill lacked 245 bytes. Mended: such a relay refuses the growth until it has the file.
4. **Video that a maker's socket never sent earned budget.** Behind a short queue, cellular took 9.3% of what was aired. Mended.
5. **A suspended radio's frames went over cellular,** though they had never been on the air: 54 kB in three suspensions. Mended. I first called it harmless, but it breaks the clause `unknown_packet`.
6. **A relay on an empty disk is ready, and answers a revoked operator,** for 1.8 to 5.8 s. It was [mended](asking-at-the-start.md) after this check.
7. **A rate of 0.1 Mbps could not be undone,** because the sender could no longer pay to ask. `apply` now refuses it.

Reading suggested three more: deliveries that were confirmed before they were saved, a rate that did not reach the library's pictures, and stale sites after `--overwrite`.
The code was changed before my scenes first ran, so I never saw those fail. They hold.

## Failures on a starved machine

| run | what failed | the evidence |
| --- | --- | --- |
| seeds 1802 to 1804, with 13 loads on ten cores | 17 waits for a path, of up to 6.7 s | In the four spans that were examined, the proxy was behind for 76 to 99% of the time. In the longest it read video that was up to 1.25 s old. With three loads, the same seeds waited 1.2 s at most. |
| seed 1303, with cars of 0.5.0 | Four waits of 2.4 to 2.6 s, all at one moment, after two relays were stopped | No records were kept, so **the cause is not known.** Both convoys had it at once, which suggests a stall. A repeat held, and three longer runs that stopped relays often waited 1.3 s at most. |
| seed 1302 | One view blanked after 205.6 ms | No records were kept. The rig now logs how long that thread waited for a core. |
| seed 1401 | One repair was seen with 1.5 ms left | It had reached its relay with 5.4 ms left. The log cannot say whether the relay or the proxy then stalled. |

A repeat that holds does not clear a run that failed. One more run timed out in the checker, whose search for stalls was quadratic, and is not counted.

## Not checked

- Real radios, modems, cameras, screens and GNSS, a maker's SDK, reservations, and separate machines.
- Fleets of more than about a dozen relays or eight cars, metros, relays of 0.5.0, and the upgrade.
- The content of pictures: distant cars, frozen cameras, the car ahead, RTP and RTSP. Also turns on a full channel, and wrong clocks of frames.
- Backups, restores, `reconcile`, and the packages.
- `pin`, groups of cars on running cars, and the fleet's `resend` and `adaptive`.

## A second check, on quieter cores

Another model that wrote none of the code built the loads again, and ran them at a2e44da3, 852bcbdb and 43c7fbf3. Each had one or two cores, and most had faults for 150 s.
A sleeping thread on those cores woke up to 2.3 ms late at the 99th percentile, and 50 ms late at worst. No run lost an acknowledged byte, gave a wrong bill or showed a wrong frame.

| load | runs that held | figures |
| --- | --- | --- |
| Convoys under kills, pauses, cuts, and old and empty disks, with resends on and off, cars of 0.5.0, and changes by `apply` | 9 of 14 | The longest wait for a path was 1.55 s, the worst window was 7.38%, and no bill lacked over 0.05%. |
| Changes of sites and domains, thefts, twins and closes, amid lost disks | 4 of 6 | No bill lacked over 0.05%. |
| Power cuts, and damaged, full and slow disks | 3 of 3 | Each had only 9 to 21 sure bills. |
| Closes that overlap and are killed | 1 of 2 | Both bills were exact. |
| Thefts, renewals and rotations by `apply` | 3 of 3 | There was no complaint. |
| Backups amid kills, `reconcile`, and the manual's restore after four or all five disks are lost | 3 of 3 | Cars refilled the lost day, and the total equalled the kernel's count. |

These are the eight that did not hold. I stopped two more, which had the fault of the first row.

| seeds | what failed | the cause |
| --- | --- | --- |
| 301, 302 | A program for 0.5.0, with its own encoder and decoder, showed no frame on the new library. | Since e40333a8 it must call `sidelink_frame_details()`, as the changelog and its log say. With that call, both seeds held. That rule was later [taken out](unlabelled-video.md#withholding-in-every-codec-lost). |
| 101, 104 | A resend and a repair seemed unasked. | The meter dropped requests that came before their frame. With those kept, the same records hold. But each request was made just before its frame left, so the answer was needless. A sender that is held up would do that, which is not proved. |
| 106 | `apply` exited 1, since two relays had not answered. | I had put 11 relays and eight cars on one core. Both relays took the file within a second of that, and the seed held on two cores. |
| 108, 204, 205 | My scripts failed. | One ran out of time after it had held, one closed a day that had not begun, and one spoilt the city file. The last two held once they were mended. |

From a fresh clone, `make demo`, the README's `sim` and the 3,072 tests in virtual time passed, with four skipped. The tests in real time were not run there.

The [changed copies of the cases](upgrade-0.6.0.md#the-cases) were made again, and two of the rigs' decoders now make that call too. The changed cases held, as did all of `closing`, `keys`, `fleet` and `operator` at a2e44da3.
fleet-5, which has 100 relays, first failed on one shared core, where `status` could not reach some of them. It held on the four cores that its runner gives it.
