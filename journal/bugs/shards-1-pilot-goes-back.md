# A pilot that went back to a snapshot kept a second ledger

**Found by** a model that tested from outside. It is shards-1.

**How it showed.** One machine of a grown pilot was put back with its city file. It acknowledged alone, and sure bills had 11,320 of 73,678 bytes.

**Cause.** A relay heard only the sites of its own city file, and a lone one served at once.

**Fix.** A relay links with any relay that has a good credential, and listens for such before it serves without a majority's word. Sites with no shards are greeted too. See [ended epochs](../ledger-ended-epochs.md).

**Test.** `OldEpochs.MachinesThatGoBackWithTheirCityFilesAreToldByTheOthers`, `Stranger.*`, and `test_snapshots.py`.

**Cost.** After a restart of most of a shard's homes, acknowledgements and bills begin 1.5 s later. A site that is only deleted from the city file is heard until it is revoked.
