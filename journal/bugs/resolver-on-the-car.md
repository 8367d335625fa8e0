# A resolver on the car passed a camera's name on by the modem

**Found by** a model that tested from outside. It is the rest of [sorrel-4](sorrel-4-connections-and-lookups-fell-back.md).

**Only the refusal of those servers stands.** The lookup of our own that is described here [broke the system's rules](fennel-2-names-left-the-systems-rules.md), and was undone. That entry names today's tests.

**How it showed.** With a name server on loopback, each lookup sent 120 bytes over cellular, which were in no bill.

**Cause.** The fence held our own questions, but we also asked programs whose questions it cannot hold. There were three ways: a server on one of the car's addresses, a router on the modem's link if the camera's link was named as that one,
and the C library's own socket to `nscd` or systemd's resolver, which ignores `resolv.conf`.

**Fix.** None of them is asked. We read `/etc/hosts`, and ask the remaining name servers with `res_search`. `getaddrinfo` gets only addresses and names in `.local`. A failure names the server and the remedy.

**Test.** Three tests in `test_fence_names_and_http.py` run the real programs, and failed before: `test_a_resolver_on_the_car_is_not_asked`, which replaces the expected failure, and the two that follow it. A mock stands for `nscd`, and systemd's resolver was not run.

**Options that lost,** none of which was built:

| option | why not |
| --- | --- |
| Ask the car's resolver without recursion | Nothing binds it to honour that. |
| Ask it while the default route is not the modem's | It may have a server on each link. |
| Change the C library's sources for hosts | That holds for the whole process, which may be a maker's. |

**What is left.** A name in `.local` still goes to the system's sources, so that multicast DNS works. One that is set up to pass such names to a name server can still do so.

**Cost.** A camera that only such a server names gives no video until its address is in the config or in `/etc/hosts`. Its IPv4 addresses are now tried before its IPv6 ones.
