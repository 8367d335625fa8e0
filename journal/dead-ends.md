# Dead ends, and 95% with ordinary fixes

**Decision (stands).** A car that comes toward our line is shown only once it can no longer stop or turn off short of it. A corner that nothing vouches for is taken up just in time.
A roadside camera may name the road that it serves. Commit e990959d has the study, with each number behind a switch in the environment.

## The problem

With ordinary fixes a view was in time in 89.6% of the drives, with 11 wrong in 10,000. A camera on a street that ends short of ours was shown in 43% of such drives, and we had written that only a map could tell.
The two aims pull against each other: a dead end's car, a roundabout's and one beyond a wide bend all come toward our line, from 20 to 60 m away.

A part of the 43% was the judge's. The dead end's car drove on along its parallel street, which crosses the road that we turn into, and other parallel streets were excused there.

## Steps

All are on seeds 1 to 10,000 with ordinary fixes. Dead ends are of 5,000 drives that have other cameras too. Several changes went in together, and the table says which.

| change | in time, % | wrong | dead ends shown |
| --- | ---: | ---: | ---: |
| before | 89.6 | 11 | about 2,150 |
| an enrolled approach, no 0.3 s of settling, a rule on where the car could stop, and a grade that errs by 1% | 94.0 | 37 | 257 |
| a grade that errs by 1.75%; a looser test of altitudes if the car slows, turns or stands, or we signal; a look-ahead of 3.5 s; routes through roundabouts; the judge mended | 95.6 | 13 | 86 |
| it must stop within 16 m and not 18, and gets no credit for its speed while it turns | 95.2 | 9 | 36 |
| a turning car is judged where its fix was, and not where it would be if it had gone straight on | 95.3 | 9 | 6 |
| after one doubtful altitude it needs 1 m to spare | 95.2 | 5 | 7 |
| a long look-ahead for any car that is still far off | 95.5 | 4 | 12 |
| as landed: that only for a slow car, and no margin at a likely junction | 95.3 | 5 | not run |

The approach alone is worth 5.2 points: without it the landed rules give 90.7% on seeds that give 95.9%. It is the installer's knowledge, so drives that do not give it will not meet the limit.
It takes the place of a car's origin in the offer, so the layout is the same.

## Wrong guesses

- We thought that 2% was too much for a grade's error, and tried 1%. That let 31 bridges through. Measured against the true ground, a car's altitude errs by 0.84 m where it is and 1.38 m at 60 m ahead, which is 1.8%. Six settings of the filter moved that by under 0.07 m.
- Bridges passed because they were tested again at every fix, and not because the test was too loose. A stricter first test cost views and stopped few of them. A margin on later tests halved them, and a view that passes only later is late anyway.
- The long look-ahead for far cars seemed to cost 5 dead ends in 5,000. That was only because better cameras hid them. With no other camera it showed 115 streets behind a tee in 4,000 drives, against 39. So `--dead-ends` now draws no other camera.
- Counting on only 0.8 of a fix's age gained 0.2 points, and showed three times the dead ends.

## Options that were not built

| option | why not |
| --- | --- |
| Join a doubtful camera early, and show it once it is proved | It gains the 0.3 s of joining, about 0.7 points. It takes airtime for bridges, and frames that are held back count as missed. |
| Show only at known corners | It ends all dead ends, and loses every crossing car for a driver with no route. |
| A list of junctions from a map | It is the only cure for what is left. A route or a distance already does that for our own turn. |

## What is left

- A street 25 to 40 m behind a tee: 123 of the 131 dead ends in 10,000 drives. Until we brake, nothing tells it from a second crossing.
- A car at 36 km/h or less that reaches the crossing just as we do is shown 2 to 3 s before, where it was over 3. That is the price of the rule, and it falls on a case that matters. With a signal or a route it does not.
- The rules assume braking at 2 m/s² and no parallel street nearer than 18 m, and so do the drawn drives. A car that brakes harder at a dead end can be shown. No real drive was measured.
- The margin is thin: three sets of 10,000 gave 95.2, 95.3 and 95.9%, and only the last was untouched.
