# Video that never left the car earned budget

**Found by** a model that tested from outside (road-1).

**How it showed.** With the radio down, 343 kB crossed cellular in a window in which nothing left the radio. On a slow radio it was 29% of what left.

**Cause.** A frame earned when it was queued, and nothing told the core of what the radio dropped.

**Fix.** The radio reports the video that it dropped or could not send to any peer. The budget takes that off the newest frames, and it excuses no
window. A stream ends once its radio has been down for 200 ms, as at any gap in the frames that are sent. The two cases now have 0 bytes and 0.9%.

**Cost.** A radio that carries less than the floor gets no repairs. Windows that are open when it slows can still pass the cap, as for [a source that
goes dark](J35-dark-source.md).

**Test.** `Budget.EarnsNothingFromVideoThatNeverLeftTheCar`, and `test_a_stream_ends_with_its_radio_and_costs_nothing_more` in
`tests/programs/test_fence.py`.
