# A relay refused an older folder's city, and took the rest of that folder

**Found by** a model that read the fix of [marten-5](marten-5-older-folder-unseen.md).

**How it showed.** A backup was applied while only a stale relay ran. The others returned and refused its city. Within 70 ms, one had taken its settings, its credentials and its sites, which gave cars a key that no relay had.

**Cause.** `apply` stops at a refused city, but a relay went on to offer its peer the other parts, which are judged only by their versions.

**Fix.** A relay offers those parts only to a peer that has the same sites in use.

To demand the same delivered city was simpler. But a relay with an emptied disk and a later file, copied by hand, refuses the delivered one, and would never have got its settings back.

**Test.** `test_a_relay_that_refuses_its_city_takes_nothing_else_of_it`, and `test_a_relay_whose_city_file_is_later_than_any_delivery_gets_the_rest` for the option that lost.

**Cost.** A visit makes one more request for each part that it has to give. A relay whose sites differ from all its peers' gets nothing but revocations from them, as from `apply`.
Relays of 0.6.0 neither tell their sites nor ask, so they take as before, and [what they give waits for their city](ibis-3-refused-city-from-an-old-peer.md). Two folders with the same sites are still [told apart only by their versions](suspects-10-two-settings-of-one-version.md) between relays.
