# sidelink-play listened on every interface

**Found by** a model that tested from outside. It is clients-10.

**How it showed.** It showed 146 pictures that were sent to another address of the machine, and none from an output on IPv6.

**Cause.** `sdpdemux` binds to 0.0.0.0.

**Fix.** The player binds the address in the SDP file (see [clients-2](clients-2-player-shows-damage.md)). The file now names the output's SSRC,
and the player takes no other. That keeps out a second car, and not a forger who can reach that address.

**Cost.** The address must be one of the player's own machine.

**Test.** `PlayerFaults.test_another_address_of_the_machine_and_another_source` and `test_ipv6`.
