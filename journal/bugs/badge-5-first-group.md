# A user whose first group was the car's was refused by the local API

**Found by** a model that tested from outside, as badge-5. Release 0.4.0 refused nobody.

**How it showed.** An account made with `useradd -g sidelink` got 403, and was told to join the group that it was in.

**Cause.** Only the group's own list of members was read, and that leaves such accounts out.

**Fix.** The car also reads the accounts in `/etc/passwd` when it starts. A group that only a process has, as from a unit's `SupplementaryGroups`, still does not count,
because the kernel tells only a socket's user. The error and the changelog say so, and give the command.

**What lost.** Looking the user up at each request could wait for a directory server. `getpwent` shares its position with a program that hosts the library.

**Cost.** None.

**Test.** `test_so_is_a_user_whose_first_group_it_is` failed before.
