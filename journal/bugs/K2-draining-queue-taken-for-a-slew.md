# A queue that drained was taken for a slewed clock, and six frames were withheld

**Found by** the check from outside of 0.4.0, in seed 82 of `slews --long`. It is the second half of K2.

**How it showed.** One viewer missed six frames in a row, 2 s after its sender woke from a suspension.

**Cause.** That seed's plan shows what else happened then: the viewer's own radio had grown 90 ms slow, and was recovering. A sender gives up its bound on a viewer's clock when
feedbacks have all been slower [by the same amount](../slewed-clocks.md) for 0.8 s. But it compared each only with the quickest of them so far. A viewer of the built-in encoder
answers every frame, so each feedback was 2 ms quicker than the last, and all passed for alike. The sender then took one that was about 40 ms slow for its bound, and timely frames
were withheld until the radio had recovered further.

**Fix.** Each feedback is compared with the first of the run.

**Wrong guesses.** The suspension, the step of the wall clock and a slow rejoin were all coincidences. Real cars with only that slow radio and a slow cell missed five frames in a row at the same moment,
in one of two runs. With the fix they missed none in two.

**Cost.** None that we measured. After a real slew the feedbacks are all alike, as before.

**Test.** `ClockBound.KeepsItsSampleWhileAQueueDrains` failed before.
