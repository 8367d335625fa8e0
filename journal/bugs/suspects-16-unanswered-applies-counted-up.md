# Applies that no relay answered let an older folder win

**Found by** a model that tested from outside. It is suspects-16.

**How it showed.** The next plain `apply` undid a car's settings.

**Cause.** The folder raised its versions whether or not a relay had been compared with it.

**Fix.** With no answer, it remembers nothing. An answer from only a stale relay still raises them, which is changes-21.

**Test.** `test_applies_that_no_relay_answers_do_not_let_it_overtake` in `test_older_folders.py`.

**Cost.** Where every relay is silent, the command waits once more.
