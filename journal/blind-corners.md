# Blind corners without a map

**Decision (stands).** A camera is taken to look along its own street. It is shown if that street crosses our line just ahead, is shown to reach it, and is at our level.
Offers carry up to 8 more bytes for that: an altitude with its grade, and where the car was before its last turn. A roadside camera is a car whose signed offer says that it is fixed.

## The problem

`watch = "ahead"` never showed a crossing car or a roadside camera, and showed a car that had stopped past a bend only at 37 m. The aim was a view 3 s before the corner in 95% of drives, with a camera on another road in at most 1 of 1,000.

## What a position cannot say, and what was added

| question | options | choice |
| --- | --- | --- |
| A cross street, or a bridge? | Show it with a warning; go by whether we slow down; compare altitudes | Altitudes. On the map the two are the same. With no altitude there is no picture, unless a route, a distance or the car's own turn out of our road proves the junction. |
| Did a car that stands past the bend come down our road? | Keep its trail, as for the car ahead; put its trail in the offer; put one earlier pose there | One pose, in 3 bytes. It may have stopped before we heard it, so we have no trail. A steady bend is followed back from that pose. |
| Which corner, once we turn? | Keep the chosen camera's corner; freeze our own line while we turn | Freeze the line. Every camera is then judged in one frame, and the view ends by itself when we drive straight again. |
| Who says that a camera is at the roadside? | A role in the credential; a flag in the offer | The flag. Any member can already state any position, so a signature of the fleet's would prove nothing, and credentials keep their format. |
| Where does the plan go? | Shrink the picture into a frame; a top corner; a bottom corner | The bottom right. Shrinking costs far cars their contrast. Nothing that is over 8 m away stands in the last quarter of the rows. The border changes only colour. |

## Wrong guesses

- The first run had 3% wrong picks, nearly all on parallel streets. The judge was wrong: once we have turned, a street that ran beside ours is the next crossing.
- A roadside camera that is skewed by 10° and stands 20 m away puts its corner 4 m short. With 5 m of room the view broke just as we turned in, in 32 of 2,000 drives. With 10 m, and the camera's own place as a second witness, it broke in 9 of 4,000.
- A car that comes round toward us was often the nearest, took the view, and was gone a second later. Facing us now costs a camera its rank.
- Altitudes were first carried to the corner with a grade that erred by 1.5%. That showed 5 bridges in 2,000 drives with ordinary fixes, and 2% shows 5 in 4,000, at a cost of about 2 points of views in time.

- A stricter test of standard errors hardly helped with bridges. Those that passed were near, with lasting errors of 3 m between the two cars, so the cure was to allow a step of 2.5 m and not 3.2.
- In a roundabout we turn one way and then the other, and our heading 12 m apart was the same. That passed for a straight, from which a parallel street seemed to cross. The whole of those 12 m now counts, and no unknown corner is taken up in a turn.
- Looking 5.5 s ahead in place of 4.5 gained 0.9 points, and showed a street behind a tee in 14 of 1,000 drives with dead ends, in place of 9. At 6.5 s it gained 0.2 more.

## What stood in the way of 95%

[Dead ends and ordinary fixes](dead-ends.md) has what came after this, and replaces the figures for looking ahead and for altitudes above.

It holds for corrected fixes, at 96.1%, and not for ordinary ones, at 89.1%. Of their 768 late views in 10,000 drives, 413 could have been on a bridge: two receivers whose altitudes differ by a lasting metre cannot meet both aims.
Another 125 are mostly roadside cameras that stand far round a bend and look away, which an enrolled point on the road that they serve would mend. A street that points at ours and ends short of it cannot be told from a crossing at all. Only a map's list of junctions would do that.

## The car ahead

Choosing began with the wish, and so took 3 s. It now runs all the time. Two changes make the lane quicker to tell. These are 3,000 drives on a straight road, with a car in the next lane in half of them.

| | picked within 3 s of being heard, 1 m of scatter | wrong lane, ordinary fixes | wrong lane, rough fixes |
| --- | ---: | ---: | ---: |
| before | 14% | 5 | 54 |
| a first position counts for the 1.5 s that its filter remembers | 49% | 5 | 58 |
| a mean that rules out the next lane by 3.2 standard errors decides | 34% | 9 | 94 |
| both | 68% | 7 | 99 |

The second buys speed with wrong picks where errors last, so as landed it also needs the mean to be within 1.24 m of our lane's middle. Two cars' fixes that scatter by 1 m once a second cannot tell a lane in 3 s at 95%, at these odds of a wrong one.

A leader was dropped 8 s after it turned, which was 2 s before we followed. It is now kept if its turn is as wide as a road's bend, or we are about to reach it. Headings that are worked out from positions lag, and made a corner of 10 m look like a bend, so they do not count.

Noisy velocities made up a turn in 2 of 1,000 straight jams, since two random headings in a row can agree. Ignoring headings that jitter mended that, and then missed real turns in two other tests.
So they are still followed, but a turn of over 22° that only they show leaves the heading unknown. On a fresh seed that left 2 wrong in 40,000.

### Deciding by the time

That claim about 3 s was half wrong. Ordinary fixes err by about 0.7 m that lasts, so the test's odds were never real, and waiting for them mostly changed nothing. After 3.9 s of evidence, which is 2.4 s of hearing, a mean that is clear of the lane's edge now decides, either way.
These are 4,000 drives from seed 11, with ordinary fixes on a straight road.

| ours within, and another lane beyond, m | picked within 3 s | p95, s | wrong |
| --- | ---: | ---: | ---: |
| before | 62.9% | 11.8 | 5 |
| **1.24, 2.06** | 87.2% | 10.7 | 5 |
| 1.35, 1.65 | 90.2% | 10.6 | 7 |
| 1.5, 1.8 | 92.6% | 4.2 | 12 |
| 1.65, 1.65, so that there is no doubt at all | 94.5% | 3.2 | 16 |

So this rule misses 95% even with no doubt ([an ideal test](corner-at-0.8.0.md#is-it-the-fixes) does a little better), which triples the views from the wrong lane. We took the last row that adds none. The same rule for rough fixes gave 73 wrong of 1,500 in place of 52, so it holds only up to an error of 2.3 m between the two cars.
Deciding by evidence and not by time was quicker at the median, and had about half as many wrong again at the same rate. A lane camera's offset in each car's position would end this.

A leader that is far ahead is another matter. Until we reach the start of its trail, 2° of heading over 100 m is a lane. The drives with a bend have gaps of up to 20 s, and so are slow even with corrected fixes.

## Views that broke off in the bend

We expected these at the bend's start, and a print of each cause showed otherwise. Of 45 in 3,000 drives, 26 were at 6 to 9 m/s in a gentle bend. There 12 m hold one or two fixes and under 8°, so the car took up a new straight in mid-bend, from which the camera no longer looked across.
A bend now ends only after 18 m without a swing. 24 m gained nothing more. Five were bends of over 100°, whose corner lies beyond the bend itself. The two rules leave 14, with the same views in time. The rest are cameras that go unheard, rough altitudes, and cars that leave a roundabout.

## A camera that is watched by its number

It has no corner and so no plan. It gets the warning strip, from its first picture, if it stands at the roadside or faces over 45° from us. Video that is passed through is still shown bare, since someone asked for that very camera.

## A frozen camera at the roadside

A car's movement is what convicts its camera, and a roadside camera never moves. Treating it as a car that stands showed a frozen street for good, as unverified. Treating it as one that moves would withhold every empty street from a network camera.
So without a counter or direct noise, its pictures are shown as unverified only while most of their rows go on changing, and have for 3 s. That is longer than an encoder refines a frozen picture after a key frame.
With real cars and x264 over RTP, a still street with noise was shown throughout. One that froze was withheld for good, also at 1 Mbps with a running counter printed on it.
