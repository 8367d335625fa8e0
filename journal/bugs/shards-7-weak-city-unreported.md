# `sign-city` took too few metros without a word

**Found by** a model that tested from outside. It is shards-7.

**How it showed.** Five sites were put in two metros by hand. No command warned, and the larger metro's loss left 18,473 of 40,743 bytes.

**Cause.** Only `init` and `site` looked.

**Fix.** `sign-city` and `apply` give the same warning.

**Test.** `SiteCommands.MetrosThatAreNamedByHandAreCheckedToo`.

**Cost.** None.
