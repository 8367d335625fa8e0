# Operating a fleet at 0.8.0

The aim was that an operator can limit the bill, see the fleet, be paged when repairs stop, and plan before buying. This lists each thing that was asked for, with what shows it.
Names that begin with `test_` are on real processes, and the others are in virtual time. "From outside" is the [check](outside-check-0.8.0.md) of a model that wrote none of it and had only the manual.

**Not met:** nobody has seen the dashboard in Grafana, which we could not install. Two cars with one key are found only while both are at one relay. One seed of the search once had a stopped car go on for over 5 s.

## Limits

| asked for | shown by |
| --- | --- |
| A monthly limit in bytes or money, for a car, a group or the fleet | `LimitsFile.TakesBytesOrMoneyForEachCarOrForAllTogether`, `test_a_group_stops_at_its_total_though_a_relay_is_dead` |
| A stop reaches running streams within 5 s | 2.3 s from outside. `Limits.AStopReachesARunningStreamWithinSecondsAndSoDoesItsEnd`, and the checker's `LimitRule.ACarMustStopWithinFiveSecondsAndThenHaveNoRepair` |
| A car never passes its limit by its own count, through restarts, and learns its month again without its disk | `test_a_car_keeps_to_its_limit_through_a_crash_and_a_lost_disk`, `DrawnLimits.HoldThroughRestartsLostDisksAndCuts` |
| No repair waits for a disk or the ledger | By design, since the meter is in the car's core, which has no I/O. `Limits.WhileRelaysAreCutOffACarGoesOnForOneStep`. No test of real processes hangs a disk under a limit. |
| No single wrong clock starts or prolongs a month | `Month.NoSingleWrongClockStartsOrProlongsIt`, `MonthTotals.AreKeptThoughARelayWithAWrongClockAsksForAnotherMonth` |
| At the limit video goes on, the status says why, and a reserve pays for news | `Limits.AStopCostsNoPictureAndSparesTheOtherViewer`, `Limits.ACarStopsShortOfItsOwnAndStillHearsOfRevocationsAndAHigherOne`, `Month.ItsReserveLastsACarThatAsksDayAndNight` |
| A shared limit is passed by a stated amount at most, also under cuts | 5%, or 2 MB a car. `test_each_side_stops_and_the_bill_is_within_the_stated_excess` |
| The fault search draws limits | `sim --search 50 --limits`, which CI runs |
| A lesser key, which can be revoked | `test_a_stop_by_a_lesser_key_reaches_the_stream_and_ends_when_that_key_is_revoked` |
| A negative limit or an unknown unit is refused with its cause | `LimitsFile.AFaultIsNamed` |

## Alerts

| asked for | shown by |
| --- | --- |
| A cut, or dropped large datagrams, pages within 5 minutes | 105 and 170 s with the real Prometheus ([alerts](alerts-that-fire.md)). `test_large_datagrams_that_are_dropped_page_and_so_does_a_cut`, in which `status` exits 1 too |
| A quiet night does not | `test_a_limit_warns_and_neither_its_stop_nor_a_quiet_night_pages` |
| 80% of a limit, and a trend that will pass it | `test_each_alert_fires_on_its_trouble_and_not_without`, on made-up series |
| Two cars with one key | `test_two_cars_with_one_key_page`; 60 s from outside |
| A dashboard for Grafana | The real Prometheus answers each panel's query in the quiet night's test. |

`status` exits 1 in a fleet whose cells never rescue anything, and we judge that right. Such a fleet pays for repairs and gets none, which is the state that had to stop passing for healthy, and no relay can tell "never did" from "no longer does".
It is not stuck there: frames that are lost while repairs are off do not count, and the message now says to switch them off.

## The console

| asked for | shown by |
| --- | --- |
| A page and a read-only API, with a key that only reads | `test_a_reader_reads_everything_changes_nothing_and_can_be_revoked` |
| Loopback unless it has a token and TLS | `test_it_takes_only_a_readers_key_and_leaves_loopback_only_with_a_token_and_tls` |
| Nothing from the internet; a map by name, the month with its forecast, the dearest and worst cars; a real browser at two widths | `test_an_operator_finds_the_bad_site_the_trial_the_hour_and_the_bill` |
| Why video is bad here now, within a minute | `Answers.SaysWhyVideoIsBadAtASite`. From outside, it named a cut and dropped datagrams within a minute. |
| A complaint by the hour, without the car's disk | `Hours.AddUpToTheBillWhateverACarHasReported`, and the browser's test, whose cars have stopped |
| Splits by group and release, for a trial on 1% | `Answers.ATrialIsJudgedByThoseWhoWatchedItsCars`, `LimitsFile.ATrialHasItsShareOfTheCarsFromAllOverAndKeepsThemAsItGrows` |
| It pages through any bill, and OpenAPI describes it | `Answers.EveryOrderAndGroupingPagesThroughAllOnceAndAddsUp`. The browser's test validates each path's answer. |
| An unsure figure looks unsure | `Answers.SaysWhyItIsUnsureAndKeepsOldFiguresWhenAReadingFails`, and the hatching in the browser |
| Names stay text on the page and in CSV | `Answers.ANameStaysTextInCsv`, and the browser's test |
| A page within a second with 400,000 cars; under 1% of the relays' work | below |

`bench/console/pages.py --no-bill` gave these, with three real relays that are 40 to 80 ms from the console. They are single runs on four cores of a busy machine, which the relays and their load shared.

| | 20,000 cars, before | 20,000 cars, now | 400,000 cars, now |
| --- | ---: | ---: | ---: |
| one car's hours, the median and the worst of nine, s (1) | 1.05, 1.08 | 0.74, 0.76 | 0.90, 1.00 |
| the slowest other page, s (1) | | | 0.27 |
| readings and polls, % of the relays' work (1) | 1.17 and 0.59 | 0.33 and 0.33 | 0.15 and 0.22 |

The polls' share is a difference of two small times, and is rough. In the last column the four cores were full. The bill of the whole fleet and the split by senders take about a minute, and their pages say meanwhile that they are being read.

### A running relay was called down

On an overloaded machine the console had shown 14 of 58 running relays as down. A relay answers questions, the TLS handshake included, on threads with a niceness of 10, so that no bill delays a repair. On a busy machine those starve first, and the console took 3 s of silence for death.
That is just when an operator looks, and the advice was to restart the relay.

| option | outcome |
| --- | --- |
| Wait longer, or ask twice | Any wait can be passed, and the page would be older. Not built. |
| Answer at the usual priority | A stranger's handshakes would then delay repairs. Not built. |
| **Ask the others** | Each relay now names the fellows that it hears on its main thread. A silent relay that one of them hears is `unknown`, and so is every site if none answers. |

With 60 relays and 40 busy loops on four cores, two relays were killed. In four polls the old console called 2 running relays down. The new one had 2, 6, 3 and 31 silent running relays, called all of them `unknown`, and called just the two dead ones down. The loads of the two runs differed.
`test_a_running_relay_that_answers_no_question_in_time_is_not_called_down` fails on the old code. A busy relay's figures are still missing for that poll.

### The console's share

It fixed its rest after a reading from one sample of the relays' work, and counted each relay as a third of a core at least. So a relay that did less, then or later, paid over 1%.
A reading is now a debt that half a percent of the work pays off at each poll, and the least is a tenth of a core. The price is that a nearly idle fleet's month is read a third as often.

### One car's hours

We had guessed that the stamps made it slow, and then that nothing could be done outside the ledger. A trace of each question showed 15 round trips, of which six only weighed the bill, section by section, to cut it into slices.
One car's month needs no slices, so the console no longer asks for that. What is left is the connection (three), the reading (two), and the looks for lost disks before and after it (four).

## Planning

`test_a_slow_cell_is_measured_and_buys_nothing_where_a_quick_one_does` runs `measure-cell` into `plan`, which prints missed frames, money and relays for each of the four ways. [The manual](../docs/planning.md) says that the default is the dearest.

## From the manual alone

From outside, on real processes: a stop, a car's and a group's limit, a lesser key, the pages for a limit and for twins, the console with and without TLS, `plan` and `measure-cell`. That was before the three changes above.

## Two small mends

Any file named `fleet.key` beside a relay's city file ended its watch of its files, so a revocation in a swapped volume went unseen. Only this fleet's key does now (`test_another_fleets_key_beside_the_city_file_does_not_end_the_watch`, which fails on the old code). `--site` is checked against the key that was loaded, and not a second reading of its file.
