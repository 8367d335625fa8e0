# A camera's name was not sought by the system's rules

**Found by** a model that tested from outside. These are fennel-2 to fennel-5, which came of the fix for [a resolver on the car](resolver-on-the-car.md).

**How it showed.**

| id | what happened |
| --- | --- |
| fennel-2 | A short name led to another camera, in a later search domain. |
| fennel-3 | Each connection took 20 s while the name server's upstream was silent. |
| fennel-4 | A camera with only IPv6 was not found if the question for IPv4 was refused. |
| fennel-5 | `localhost` was not found where `nss-myhostname` supplied it. |

**Cause.** To keep names from `nscd`, we read `/etc/hosts` ourselves and ran one `res_search` for each family. Each search went on through the domains by itself, and `nsswitch.conf` was ignored.

**Fix.** That lookup is deleted, and one call of `getaddrinfo` is back. The fence still refuses a name server on the car or on the modem's link.

**Option that lost,** which was not built. Walking the domains ourselves would mend the first three, and copy more of the C library. It would still lack the system's other sources.

**Test.** Four tests in `test_fence_names_and_http.py` failed before: `test_the_search_ends_in_the_first_domain_that_has_an_ipv4_address` and the three that follow it. The tester's cases hold with a real `dnsmasq`.

**Cost.** `nscd`, or systemd's resolver as a source in `nsswitch.conf`, can again pass a name on by the modem, at about 120 unbilled bytes a lookup. That is less bad than another camera's picture.
`test_known_bug_a_name_cache_on_the_car_passes_a_name_on_by_the_modem` shows it. A name in `.local` had never been kept from them (fennel-8).
