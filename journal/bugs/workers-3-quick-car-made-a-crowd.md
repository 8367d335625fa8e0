# One quicker car made an empty cell seem crowded

**Found by** a model that tested from outside. It is workers-3.

**How it showed.** Among 30 streams with round trips of 26 ms, one had 6 ms. Half of the others' repairs were refused for as long as it streamed.

**Cause.** The gauge compared an interval's least delay with one baseline for all streams. The quick car pulled that down, and every interval without it was a queue.

**Fix.** Each stream is measured against its own least delay, and the queue is the least excess among a dozen. A stream is no witness in its first interval, and one that begins
in a queue has that queue taken off its first delay.

**What lost, and wrong guesses.** We guessed that the plain least delay of each stream would do. But the least of a few is too high, which hides the start of a queue. So 20 ms
over n + 1 is added to the excess of a stream that was heard in n intervals. These are 40 streams in a cell of 4 Mbps for 8 s, as means of seeds 1 to 12:

| gauge | frames rescued | missed |
| --- | --- | --- |
| 0.6.0 | 964 | 10.41% |
| own least, which rises by 1/64 of the excess | 901 | 10.63% |
| by 1/512 | 918 | 10.57% |
| by 1/64, with 20 ms added | 933 | 10.52% |
| by 1/64, with 40 ms | 885 | 10.68% |
| by 1/256, with 20 ms, which was chosen | 942 | 10.48% |

**Test.** `CellGaugeTest.CarsWithQuickerLinksMakeNoQueueOfTheOthers` failed before. `StreamsThatBeginInAQueueDoNotHideIt` guards the new rule.

**Cost.** About 2% fewer rescues in a crowded cell whose cars are all alike, and one look-up in a table for each upload.
