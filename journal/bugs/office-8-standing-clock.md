# One wrong relay clock froze a car's release and `last_seen`

**Found by** a model that tested from outside, as office-8.

**How it showed.** After one drive at a relay whose clock was 60 days ahead, `status` and `expiring` gave the old release and a date two months ahead.

**Cause.** The relay dated the car's standing by its own clock, and the latest date wins when copies merge.

**Fix.** It is dated by the time on which the cars' and the relay's clocks agree, as ledger entries are.

**Cost.** None. A standing that 0.4.0 has dated ahead stays until that date.

**Test.** `Accounts.ACarWasLastSeenAtTheTimeOnWhichTheClocksAgree`, seen to fail without the fix.
