# A radio that came back under another name was never used again

**Found by** a model that tested from outside, as port-2. Our mend of [lens-2](lens-2-same-subnet.md) had caused it.

**How it showed.** With `peers`, the radio came back from a reset as `wlan1`, with its old address. The car could neither send nor join until it restarted.

**Cause.** The fence knew a link only by its name, and refused any other that had an equal route.

**Fix.** A link is known by its name, or by the car's address on it. That is part of [the fence's one rule](wire-4-one-rule-for-the-fence.md), whose entry has the cost. The tester's script holds.

**Test.** `test_a_radio_that_returns_under_another_name_is_used`.
