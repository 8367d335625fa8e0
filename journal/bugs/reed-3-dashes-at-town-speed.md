# Bright dashes at town speed were taken for print

**Found by** a model that tested from outside, as reed-3. Our mend of [quill-1](quill-1-print-and-dashes.md) had made it worse.

**How it showed.** At 40 to 60 km/h in the middle lane of an unlit road, a healthy camera lost 13 to 18 pictures in 100 as frozen.

**Cause.** The dashes were masked as print: without the mask, the still pictures went away. We did not trace which cells were masked. Between two near dashes only far ones move, and they probably cross too few rows
to count as a track.

**Fix.** The rule of [reed-1](reed-1-people-taken-for-print.md) mends this too, although it was chosen before we knew of it. A slow dash changes its cells gradually. The tester's two roads now show 406 and
419 of 420 frames, against about 350 and 366. On 28 such roads, 0.2% of the pictures are still, which is the same as with no mask at all. It was 3.5%, and 2.2% before quill-1's mend.

**Cost.** There is none beyond reed-1's.

**What is left.** Such a road can still be withheld for half a second now and then. The README lists that under dash-7.

**Test.** `StillDetector.NorAreDashesOnBothSidesAtTownSpeed` fails without the rule.
