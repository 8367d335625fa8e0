# Different settings shared a version, and `status` passed them

**Found by** a model that tested from outside. These are suspects-10, changes-21 and tools-11.

**How it showed.** After a restore, cars kept a cap of 20% in place of 5%. Relays with different settings of one version, or with none, passed `status`.

**Cause.** Cars and `status` compared version numbers, and `status` compared the relays only with each other.

**Fix.** Cars order settings by the time of their signing. `status` compares digests, and counts the folder's `applied-*` too.

**Test.** `KeyCommands.ACarIsToldOfLaterSettingsWhateverTheirVersion`, `test_status_fails_if_every_relay_has_lost_what_was_applied`, and `test_two_settings_of_one_version_fail_status_until_one_overwrites`. The last replaces an expected failure which demanded different numbers, though two folders that meet no common relay cannot know each other's.

**Cost.** A question is four bytes longer, and a slip two. Cars of 0.6.0 show the date, in seconds, as their `settings_version`. Cars pass over settings that 0.6.0's `apply` makes afterwards.
