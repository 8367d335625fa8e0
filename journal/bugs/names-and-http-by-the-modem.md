# A camera's name was looked up, and HTTP answered, by the modem

**Found by** a model that read the code for every socket that a car opens.

**How it showed.** By the code: those bytes would cross cellular under no stream.

**Cause.** The C library opens the resolver's sockets, and the HTTP server accepted anyone.

**Fix.** The looking thread passes over each name server that the kernel would reach by a link which the fence does not allow. Files and other servers are still asked, and a failure names the server. A client whose answers would go to the modem, or beyond it, gets a reset.

**Test.** `test_a_cameras_name_is_sought_in_files_and_on_its_own_link_and_not_by_the_modem` and `test_an_open_http_port_answers_by_any_link_but_the_modem`.

**What is left.** A resolver on the car itself is another program. The kernel answers a connection's first packet before we see it. A VPN over the modem, or a firewall's mark, is not seen for HTTP.

**Cost.** Metrics can no longer be scraped straight over the modem.
