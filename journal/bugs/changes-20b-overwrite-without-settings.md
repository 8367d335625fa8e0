# After `--overwrite` without settings, every `apply` was refused

**Found by** a model that tested from outside. It is changes-20b.

**How it showed.** It could not read `settings.toml`, and delivered no revocation.

**Cause.** The folder remembered empty settings for which it had no file.

**Fix.** The command writes that file with them. A missing file's error says what to do.

**Test.** `test_a_backup_from_before_the_first_settings_goes_on_working` in `test_apply_verdicts.py`.

**Cost.** None.
