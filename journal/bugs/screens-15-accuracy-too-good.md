# A scene claimed a twelfth of the receiver's error

**Found by** a model that tested from outside. It is screens-15.

**How it showed.** Fixes that stated 5 m gave scenes that stated 0.4 m.

**Cause.** The scene used the figure for choosing a lane, which leaves out the error that cars share.

**Fix.** It has at least the error that the fix stated.

**Test.** `Annexes.ThePoseClaimsNoLessErrorThanTheReceiverStated`.

**Cost.** An overlay that checks the accuracy draws less often.
