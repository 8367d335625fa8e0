# The frozen camera's warning lapsed in a fade

**Found by** a model that tested from outside, as pictures-16.

**How it showed.** 64 of 300 frozen pictures had no strip while the sender could not hear its viewer.

**Cause.** A receiver forgot the sender's trouble after 2 s, and notices only answer feedback.

**Fix.** The flag [travels with each frame](pictures-6-warning-hidden.md). What a sender last said also holds for as long as its video comes,
which covers senders of 0.4.0.

**Cost.** A trouble that has passed may be named for 3 s more in such a fade.

**Test.** `FrozenWarning.OfAnOlderSenderLastsForAsLongAsItsVideo`.
