# Answers to uplinks that were held past midnight went under the day before

**Found by** the fault search, once it held uplinks for [core-1](core-1-late-answers.md), and by a model that tested the checker, as checker-5.

**How it showed.** About one seed in 600 broke `wrong_day` by a few hundred bytes, such as 7100204, 7100666, 71001155 and 71001442. No total changed.

**Cause.** A downlink names the day of the uplink before it, unless cars have told the relay that midnight has passed. A relay that was only being tried had
heard from no car. And a report that had been held up carried an old time, which set the relay's idea of it back.

**Fix.** Relays put their time in the ledger's hellos. A relay also goes by its own clock once any car's or relay's has agreed with it, or by two peers that agree,
and it takes the later of that time and its cars'. All four seeds pass.

**What lost, and wrong guesses.** With peers' clocks alone, seed 7100204 still failed, which led us to the old reports.

**Cost.** Five bytes in each hello between relays of this release.

**Test.** `HeldUplink.IsAnsweredUnderTheDayOnWhichItArrives` and `HeldAttach.IsAnsweredUnderTheNewDayOnceTwoRelaysClocksAgreeOnIt`.

**What is left.** One case has no fix. A relay that has heard no other clock for ten minutes reads 00:00:20, and gets an attach of the day before. It sees exactly
the same if the attach was held for 30 s, and if its own clock is 30 s fast. The answer belongs to a different day in each, so any rule is wrong in one of them.
We keep the rule that one wrong clock moves no bytes. We also keep the day of an uplink that arrives over a minute after midnight, so that two wrong clocks cannot
move other cars' bytes all day long.
