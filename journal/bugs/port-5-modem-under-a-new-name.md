# A modem that came back under another name carried a display's video

**Found by** a model that tested from outside, as port-5.

**How it showed.** The modem was named `wwan0`, and came back from a reset as `wwan1`, while a display's link was down. 3.5 MB of video crossed cellular in 10 s, uncapped and unbilled.

**Cause.** A default route was distrusted only if no modem was named, even when the named one did not exist.

**Fix.** While no interface has the modem's name, the modem counts as not named. That is part of [the fence's one rule](wire-4-one-rule-for-the-fence.md), whose entry has the cost. The tester's script holds.

**Test.** `test_nor_is_it_sought_by_a_modem_that_returns_under_another_name`.
