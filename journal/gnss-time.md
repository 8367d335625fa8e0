# Positions are compared in GNSS time

**Decision.** A fix and its offer carry the receiver's time of day. Two cars are compared at one such time, and a car is shown only while both cars' ideas of the present
agree within half a second.

**Status.** It stands, but the bench's exemption has [gone, and other clocks now show a steady lag](viewers-evidence.md). It replaces `ReportAges`, from [cabin-2](bugs/cabin-2-late-gpsd-reports.md) to [quill-5](bugs/quill-5-drift-while-a-lag-moves.md).

## The problem

Release 0.5.0 estimated each report's age from its arrival. A lag that falls slowly gives the same arrivals as a slow clock, and a sudden lag the same as a clock that is set back.
Seven patches moved that doubt about. A wavering lag still added up to 2.1 s in eight hours, which is 53 m at 90 km/h, and a corrected clock ended a car's position until it restarted.
One car cannot settle either question. Two can, because both have the same satellites.

## Options

| option | verdict |
| --- | --- |
| Times alone | A receiver that is a second out is misplaced by 25 m. |
| Times, checked against the computer's wall clock | That clock is often set from the same gpsd, or not at all. |
| Times, checked against the other car's | Chosen. It needs no history. |
| Refuse every fix and offer without a time | It would be the shortest, but no car of 0.5.0 could be the car ahead, and every program that gives fixes would stop. |

Only the time of day is compared, so a receiver with the wrong week still works. An offer grows by four bytes.

## Beside cars with no time

Deleting all reckoning would have brought cabin-2 back in a mixed fleet: with our reports 2 s late, a car of 0.5.0 behind us would be shown as ahead. So one number stays, which is how far the
fixes' times have slipped behind our clock. It corrects nothing. Over half a second, it only refuses comparisons with cars that have no time. A lag that grows by under 1 ms a second escapes it.
On four real cars, old and new in turn, every gap was right to the metre. While one new car's reports were 2 s late, neither it nor the old car behind it showed a car.

## A source that hangs at a standstill

A time that repeats renews nothing. Without a time, a hung source gives exactly the fixes of a receiver that holds still, so one of the two must be answered wrongly. We now withhold for both.

Our first version dropped such repeats altogether. Four tests of `OwnFixes` then failed, because the gap made the car forget its heading. They now feed the filter, and only leave the pose's age alone.
Holding every source to the rule would also stop a bench that states one fixed place, so it applies once a source has given three different places running.

## Two receivers

One gpsd may report a good receiver and a modem's in turn, and their mixture put the leader out of lane (networks-4). One is followed, by the error that each states. If either states none, the car asks for `gpsd_device`.

## The rows that were thought to be beyond software

| row | finding |
| --- | --- |
| K4, an error of a lane that lasts | The proof holds, since the fixes are the same. An error of 1.5 m does no harm. |
| J18, fixes that scatter by 2 m | The proof holds. Two such receivers at 1 Hz give the offset to 0.52 m in 30 s, so even the best rule errs about once in 700. The row understated the blanks: a leader 100 m ahead at 10 m/s was not found within 30 s in 36 of 400 drives. All 400 find it within 120 s, or within 30 s at 1 m. |
| pane-9, a leader with no position | The proof fails for a car that we saw in our way. It may be anywhere, but we need not claim that it is gone. It now blocks the view while it is heard. That was [tried before](bugs/pane-9-no-position-and-no-word.md) and dropped for its long blanks, which put a blank above a wrong answer. The proof holds for a car that we never saw there. |

## Results

All are made-up drives in `tests/car/car_ahead_test.cpp`.

- In eight hours with frost-2's wavering lag and 50 ppm of drift, the distance is never 0.5 m out.
- On 6,000 fresh seeds, two thirds of which give one of four cars a lag or a clock error of up to 4 s, no other car than the leader was shown, and never 1 m from its place.
- On seeds 2001 to 2100 of the older drives, 37 of 14,400 fail, as many of each drive as before. Five of those show another car, under 2 m of scatter.
