# A slow radio, a yield or a turn hid the frozen camera's warning

**Found by** a model that tested from outside, as pictures-6.

**How it showed.** On a radio of 3 Mbps, 357 of 357 frozen pictures had no strip.

**Cause.** One byte carried the sender's trouble, and three places let another trouble win.

**Fix.** Each frame carries the flag itself, in the top bit of its coverage's cause. The byte also puts a frozen camera first, for receivers of 0.4.0.
The strip joins its warnings. See [the frozen camera's entry](pictures-10-frozen-h264.md).

**Cost.** 13 bytes in each still frame. A receiver of 0.4.0 gives no reason for a reduced frame that is still. While a camera is still, the warning of
a yield is not sent.

**Test.** `FrozenWarning.TravelsWithItsFrame`, and the notes in `view_test.cpp`.
