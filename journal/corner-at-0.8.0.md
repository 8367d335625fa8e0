# Blind corners at 0.8.0

The aim was a view round blind corners, a picture at the indicator, and a screen that does not flash. This lists each thing that was asked for, with what shows it.
Names that begin with `test_` are on real processes. "From outside" is the [check](outside-check-0.8.0.md) of a model that wrote none of it and had only the manual.

**Not met:** with ordinary fixes the car ahead is known within 3 s in 87% of drives, where 95% were asked for. Views come in time in under 95% of drives with scattered or rough fixes. About one view in 110 breaks off.
In other makers' players, video that is passed through can flash too often for a moment.

## 10,000 fresh drives

`bench_corners --seed 8800001`, on seeds that had never been run. 6,937 views were due.

| fixes | shown 3 s before the corner, % (95) | wrong camera (10) | broken off | astray for over 1 s |
| --- | ---: | ---: | ---: | ---: |
| corrected | 96.5 | 0 | 17 | 214 |
| ordinary | 95.2 | 3 | 61 | 301 |
| scattered | **94.3** | 1 | 44 | 304 |
| rough | **87.1** | 3 | 78 | 219 |

A wrong camera is on no road that meets ours, as on a bridge. One that is astray is on our roads, with a true label, and does not see the next road at that time. If the limit of 1 in 1,000 were meant for those too, it would be missed thirty times over.
The ordinary row's margin is within its sampling error of 0.3 points, and four earlier sets gave 95.2 to 95.9%. The other two misses are not shown to be out of reach: nothing was tuned for those fixes.

## The corner view

| asked for | shown by |
| --- | --- |
| A car that has turned or stands past the bend, one on the cross street, or a roadside camera | `Corners.ACarThatStoppedPastTheBendBeforeWeHeardItIsShownAllTheWayRound`, `Corners.ACarOnTheCrossStreetIsShown`, `AtACorner.EachLayoutsCameraIsOnTheScreenInTimeAndNoDecoyIs` |
| A turn or a route may be given, and no map is needed | `Corners.AStreetBehindTheHousesIsNotShownIfWeHaveSaidWhereWeTurn`, and the drives above, which draw what is given. Two cases without either are known issues. |
| Whose view, from where, which way, with a plan | `test_a_roadside_camera_is_shown_with_its_label_and_gives_way_to_a_better_one`, `CornerRule.TheLabelMustSayWhichWayItLooks`; no drive above was mislabelled |
| Never taken for the road ahead; no picture in doubt | [below](#a-view-without-its-banner), and `test_a_car_across_our_way_is_shown_only_once_it_is_known_to_be_on_no_bridge` |
| One view through the bend, and no gap at a change | `DrawnCorners.AViewLastsThroughItsBend`, but see the table. `screens.py` found gaps of at most 45 ms in 24 changes. |
| A roadside camera is enrolled with its place, and needs no GNSS | `test_a_camera_is_enrolled_with_its_place` |
| An empty street is shown, and a frozen camera is not | `FreezeJudge.ARoadsideCameraIsWithheldUnlessItsNoiseGoesOn`. From outside, the last picture came 5 to 93 ms after a freeze. |
| Scenarios with crossings, bends, roundabouts, buildings and noisy fixes, judged from true positions | `scenarios/corners.toml`, `AtACorner.*`, `CornerRule.*` |
| The demo has a corner, and the manual its picture | `test_the_page_shows_the_run_and_its_buttons_reach_the_checker`, [the manual](../docs/corners.md) |
| The config, the local API, the library and GStreamer | tests/programs/test_corner.py, `CornerInterface.*`, `test_a_roadside_pipeline_is_shown_round_the_corner_and_never_without_its_banner` |
| A senseless position or heading is refused with its cause | `test_what_makes_no_sense_is_refused_with_its_cause` |
| Someone else sets up a corner from the manual | From outside, through each of those interfaces, with exact fixes |

### A view without its banner

A corner's view never reached a player without its banner, since video that is passed through was withheld there. But two other ways did: a roadside or crossing camera that was watched by its number, and a car ahead that had turned off, which the first promise says that the picture tells.
Such frames are now withheld from an RTP output, and from a program's own decoder until it reads the warning, and the status says why. `View.VideoThatIsPassedThroughToABarePlayerIsWithheldWhileItIsNotTheRoadAhead` and `OwnDecoder.ShowsACarThatFacesAnotherWayOnlyOnceItReadsTheWarning` guard it.
The price is that such a view is lost in a bend that puts over 45° between the two cars. A camera that gives no position cannot be known to face elsewhere.

## A picture at the indicator

| asked for | shown by |
| --- | --- |
| 0.3 s from the wish to the first picture at p95, once the leader is known | 47 ms in each of two runs of `screens.py --wishes 40`: real cars on loopback, 720p, exact fixes, and no loss |
| The leader is known once it has been heard for 3 s | **87.2%** with ordinary fixes on a straight road, and 100% with corrected ones. With gaps of up to 20 s it is 24 and 38%. |
| The urgent wish on a full channel | `test_on_a_full_channel_a_corner_goes_before_a_standing_cars_view` |
| The leader is kept through a bend | `Following.TheLeaderIsKeptThroughABendHoweverFarAheadItIs`. It was dropped for a while in 0.4% of drives with a bend, and 1.2% of straight ones. |
| Noisy fixes miss no leader, and make up no turn | The turn is mended (`SlowTurns.*`). **The first is open** for fixes that scatter by 2 m. |

### Is it the fixes?

Mostly, but not wholly. `bench_corners --following --ideal --gnss ordinary --seed 8800001` gives the same 10,000 drives to an ideal test. That knows the road's true direction and the true law of the errors, and that nobody changes lane.
It takes the best linear estimate of each car's offset from the raw fixes, and picks the nearest car within a bound.

| | leader picked, % | the next lane's car picked |
| --- | ---: | ---: |
| **the product** | 87.2 | 9 |
| ideal, with the fixes of the 3 s of hearing, within 1.3 m | 90.0 | 8 |
| the same, within 1.6 m | 95.8 | 25 |
| ideal, with 3 s before those too, within 1.3 m | 92.5 | 6 |
| the same, within 1.5 m | 96.0 | 14 |
| ideal, with 25 s before those, within 1.2 m | 95.0 | 0 |

The product's wrong picks are of the whole drive, and the ideal's of one decision, which flatters the ideal. A position that is heard has been smoothed over about 3 s, so the fair bound lies between the first two kinds.
At the product's rate of wrong lanes, that bound is 90 to 93%. Reaching 95% takes 1.5 to 2.5 times the wrong lanes even for the ideal test, and ours came to 94.5% with three times. The cause is each receiver's own error of 0.5 m, which lasts half a minute and so does not average out.
On the tuning seeds, from 11, the middle kind did reach 95.7% with 7 wrong against the product's 8, so with counts this small the bound does not rule 95% out.

So 3 to 6 points are not done, and the rest needs information that an offer does not carry. The last row shows where that is: half a minute of each car's own track would be enough on a road that is known to be straight. Without a map that means comparing two long trails, which only a leader that has been heard for longer gives.
We changed nothing, since a view from the next lane is the worse fault when passing.

## Flashes

| asked for | shown by |
| --- | --- |
| Every output within WCAG's limits, on its pixels | `Flashes.NoPatternOfLossMakesAnyRoadFlash`, `Flashes.VideoThatIsPassedThroughDoesNotFlashAndEachFrameGoesOutAsItCame`, and [real players](flashes.md) |
| The lost view is unmistakable, no stale road stays, and no frame is withheld | The same tests count the frames, and the checker's rule on blanks is unchanged. |
| Labels can be translated | `test_labels_are_drawn_in_the_drivers_language` |

**`sidelink-play` did flash,** and had never been measured. Its own dark notice came 2 ms after the car's was due, and so before each pale one, which undid the pale notices. It has the pixels, so it now dims H.264 as the car dims its own pictures, and darkens pale notices. Its own lettering alone then flashed over a quarter of a third of the screen, and is now the size of the car's.

The measurement first found no road on that screen at all. libav starts its threads anew at each change of size, and a notice is smaller than the road, so on a busy machine with 32 cores the first road after each notice came 45 to 100 ms late. It now gets two threads.

| `screens.py --flashes CLIP --sidelink-play`, one run each | flashes in the worst second, with only the threads mended | now | returns of the road in 10 s |
| --- | ---: | ---: | --- |
| freeway by day | 4.5 | 2 | 36, and now 30 |
| suburb | 4 | 2 | 41, and now 30 |
| town by night | 3 | 2.5 | 32, and now 23 |

Two more runs of the freeway gave 2 and 3. The forest gave 4 before, and its new figure was lost. Dimming 720p takes the player 4.5 ms, so a frame with less time left is dropped. The machine was overloaded, and the last column may show that cost.
VP8 that a program's own encoder passes through is not dimmed, since the player cannot tell it from the car's, which is.

**A saturated red road is within the limit.** We had listed it as a fault, by our own meter, which counts any change to such a red. WCAG 2.2 counts one only if the chromaticity moves by over 0.2, and the lost view's brick red is at most 0.18 from any saturated red.
`Flashes.ASaturatedRedRoadIsWithinTheLimitWhetherItIsDimmedOrPassedThrough` measures by that letter. By WCAG 2.0's older formula it would flash, dimmed too.

**A road that brightens can flash in another maker's player.** Any light at each return is safe, since a pale notice is at least as bright as the road before it. But only the returning key frame is measured, so a road that brightens while it is shown, as at a tunnel's end, gets a notice that is too dark.
A search found that in 13 of 200 drawn ramps, and in none of 100 roads with a random light at each return. It is `KnownBugOfFlashes.*`. Mending it means decoding every frame in the car, which passing through is meant to spare.

## One damaged picture behind a mixer

It was once seen to cost many sound ones. We could not repeat that in about 90 tries, with the real `v4l2src` on a mock driver and with a test source, at several phases and delays, with and without a logo. Where the pictures had time to spare it cost at most three, and `test_one_damaged_picture_of_the_real_v4l2src_costs_few_others_behind_a_mixer` keeps watch.
We did see something that may have been taken for it. With a logo, `compositor` holds each picture for up to a frame, by a phase that is drawn at each start. Four of five runs with a camera that was 15 to 20 ms late lost many or all pictures, with no damage, and the car said that its frames were old.
