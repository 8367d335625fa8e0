# A bill hung if its city file was in a running relay's folder

**Found by** a model that tested from outside. It is tools-9.

**How it showed.** With `--city data/city-in-use.toml`, it printed nothing for 40 s.

**Cause.** It waited to lock the folder for its stamps, and the relay holds that lock for its life.

**Fix.** It keeps no stamps in such a folder, where they would go with the disk anyway, and says so.

**Test.** `test_a_bill_ends_though_its_city_file_is_in_a_running_relays_folder`.
