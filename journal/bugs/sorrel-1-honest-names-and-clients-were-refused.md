# The fence around the modem refused honest name servers and clients

**Found by** a model that tested from outside. It is sorrel-1, 2 and 3. The first and last came with the fix of names and HTTP, and were never released.

**How it showed.** With the camera's link named, a name server on another closed Ethernet was not asked, so there was no video. A link-local HTTP client on Ethernet was reset if the modem had come up first, and a link-local name server on the modem was still asked.

**Cause.** The camera's link was applied to every address. Link-local addresses were looked up without their scope, and so found the first link that has such a route.

**Fix.** A name server may be on the camera's link or on any closed one, and is looked up with its scope. A client's scope is the link that has the address to which it connected.

**Test.** `test_a_name_server_on_a_closed_link_is_asked_though_the_camera_has_another` and `test_a_link_local_client_is_answered_on_a_link_that_came_up_after_the_modem`. sorrel-2 has `test_a_link_local_name_server_on_the_modem_is_not_asked`.
