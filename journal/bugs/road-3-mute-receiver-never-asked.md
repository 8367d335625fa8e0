# A receiver that its sender could not hear never asked over cellular

**Found by** a model that tested from outside. It is road-3.

**How it showed.** None of 120 easy chances was rescued, and both ends said `working`.

**Cause.** It judged the direct link only by what it heard.

**Fix.** It asks over cellular while its notices come that way although the direct link brings them too.

**Cost.** Each such request is billed.

**Test.** `Recovery.AReceiverThatItsSenderCannotHearAsksOverCellular`.
