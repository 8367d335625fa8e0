# A relay that could keep no more entries went on serving

**Found by** a model that read the journal. It is N19.

**How it showed.** By the code: with neither a majority nor its disk, a relay refused entries beyond eight million. A lost downlink that only it had counted then went unbilled.

**Cause.** It went on beginning sessions whose counts it could not keep.

**Fix.** From seven eighths of the limit on it begins none, as at `cars_max`. The rest of the room is for the sessions that have begun.

**Test.** `FullLedger.BeginsNoSessionUntilItsEntriesAreSaved`, with a limit of 800. It was not run on the real programs, which have no setting for that limit.

**Cost.** Cars that reach no other relay have no repairs until that one can save again. Past the limit, an attach that it refuses is counted only by its car.
