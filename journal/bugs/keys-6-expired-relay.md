# A relay whose credential had expired kept its cars, and hid revocations

**Found by** a model that tested from outside, as keys-6.

**How it showed.** Nine days after its expiry it still took new streams, saved no entries, and refused the reload that revoked a viewer.

**Cause.** Cars know a relay by its key, which never expires for them, and the relay did not tell them. A reload failed as a whole.

**Fix.** A relay answers that it is unfit while its own credential is not valid, so cars move to a neighbour. A reload that is refused for any reason
still applies the signed records of the city file.

**Cost.** One more look-up for each reply. A relay whose clock is months ahead sends its cars away.

**Test.** `Crowd.ARelayWhoseOwnCredentialHasLapsedSaysThatItIsUnfit`, and `test_a_reload_that_is_refused_still_brings_its_revocations` in
`test_reloads`. Both were seen to fail without the fix.
