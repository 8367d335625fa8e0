# An unfinished close, a race or a dot switched the witness off

**Found by** a model that tested from outside, as vault-2, vault-4 and vault-5.

**How it showed.** With one day's close unfinished, its whole month was closed and backed up short. Twelve bills at once lost up to eight of their
notes. `--city ./city.toml` in `/etc/sidelink` looked for the witnesses in another folder.

**Cause.** [The check](desk-3-close-and-backup-ignored-the-witnesses.md) gave up on a whole period for one day. The file was merged without a
lock. The folder was compared by its spelling.

**Fix.** Only the unfinished days are passed over, and a period in which the relays have their own doubt is halved until the short day is found or is
itself in doubt. The folder is locked while the file is merged, and is compared as a file. [Shards are now compared one by one](backup-1-unchecked-backup.md), which needs no halving.

**What lost, and wrong guesses.** Asking for each day apart would make a whole backup read hundreds of bills.

**Cost.** A bill waits while a key command runs in the same folder.

**Test.** `test_an_unfinished_close_excuses_no_other_day` and `test_a_bill_is_noted_only_while_no_other_is`, seen to fail without the fix. The
tester's three scripts hold; vault-5 has only its script, since it needs `/etc`.
