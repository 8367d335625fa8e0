# The report understated how often the picture was reduced

**Found by** a model that tried the demo and the report in a browser, as demo-5.

**How it showed.** A group with 3% "Small frames" had only 23% of its picture at full resolution, and one tile gave both figures.

**Cause.** The tile counted frames under half the usual bytes, while its note spoke of resolution. A frame can be reduced without being that small:
with three streams on a channel, 99.7% were reduced and none was small.

**Fix.** `frames.reduced_share` counts the shown frames that were reduced. It has a tile, and a column for each group. The tile of small frames says
what it counts.

**What lost, and wrong guesses.** `small_share` keeps its meaning, because scripts rely on it.

**Cost.** None.

**Test.** `test_report.py`: `test_a_reduced_picture_counts_although_its_frame_is_not_small`.
