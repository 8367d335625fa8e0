# A `chown -R` made a later lost disk a loss

**Found by** a model that tested from outside. It is gannet-1, which came with ccfb1b3d and was never released.

**How it showed.** Running relays got `chown -R`. After a later power cut and one lost disk, every open day was in doubt for good.

**Cause.** The change of owner spoilt the mark, and only a start renewed it.

**Fix.** A relay that is ready renews its mark each second if need be, and syncs it.

**Test.** `test_a_folder_whose_rights_were_set_under_its_relay_is_no_copy`.

**Cost.** A `chown -R` of stopped relays still makes them suspect, until they have caught up.
