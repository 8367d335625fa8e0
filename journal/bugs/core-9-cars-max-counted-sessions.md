# `cars_max` counted sessions, closed ones too

**Found by** a model that tested from outside. It is core-9, and the first part of keys-11.

**How it showed.** With `cars_max = 8`, two cars that watched five times were refused for 16 s.

**Cause.** The limit was compared with the number of sessions, which linger for 20 s.

**Fix.** The relay counts the cars that have a session which is neither closed nor silent. Sessions have a bound of their own, four for each car and 1,024 more.

**What lost, and wrong guesses.** Evicting an unused session at the limit would have needed a search of all sessions for each refused attach.

**Cost.** At the limit a relay may hold four times as many sessions as before.

**Test.** The `SmallRelay` tests.
