# A half-closed day that had not begun could not be finished

**Found by** a model that tested from outside, as office-9.

**How it showed.** Bills advised a command that refused.

**Cause.** `close` looked only at the date.

**Fix.** A period that has begun to close can always be finished.

**Test.** None in the project. The tester's script timed out on a loaded machine, so the fix is not shown.
