# `--overwrite` could not renew relays that had lapsed

**Found by** a model that tested from outside. It is changes-19.

**How it showed.** Its versions were never newer than theirs.

**Cause.** The survey did not listen to lapsed relays.

**Fix.** It does so if no other relay answers. Their word counts last because their keys may be in other hands.

**Test.** `Survey.AsksLapsedRelaysOnlyIfNoOtherAnswers`.

**Cost.** None.
