# Before Linux 6.9, sending waited for changes to any link

**Found by** an audit. It is A3.

**How it showed.** By the code: after each send a thread listed all links, and older kernels take their lock on all links for that.

**Cause.** The driver's own word on its carrier was asked by netlink every time.

**Fix.** A link that was found to work is asked about again only when its count of carrier changes in sysfs, or its flags, have changed. Neither takes that lock. The modem's address is confirmed by a route, and the MTU by an ioctl, which take none either.

**Test.** `test_sending_does_not_wait_for_the_kernels_lock_on_all_links` traces the calls. No kernel before 6.9 was run.

**What is left.** Where sysfs is missing or is another namespace's, the list is read as before. Questions about queues that drop late, and about a neighbour that has not answered, still take the lock.

**Cost.** One descriptor for each link of each counted socket.
