# An option that was given empty was dropped

**Found by** a model that tested from outside, as operator-17.

**How it showed.** With a script's unset variable, `--month ""` billed all time, `recover --without ""` meant site 0, and `restore --site ""` aborted.

**Cause.** CLI11 turns empty text into an empty optional or 0, and our own code took an empty string for an option that was not given.

**Fix.** The pass of [operator-5](operator-5-leading-zero.md) refuses an empty value for every option. It also reads the raw words, because CLI11
drops the empty items of a list such as `--without 1,` and gives `--month=` the next word, before any check runs.

**Cost.** A script that relied on `--car ""` for the whole fleet must leave the option out.

**Test.** `TypedValues.AnEmptyValueIsRefusedByName`, which fails with the program of 0.4.0.
