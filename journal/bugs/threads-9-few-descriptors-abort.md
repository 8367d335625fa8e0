# Too few descriptors aborted the start

**Found by** a model that tested from outside. It is threads-9.

**How it showed.** Under some limits, a car or a relay ended with SIGABRT.

**Cause.** Asio threw an exception that nothing caught.

**Fix.** `http::Server::open` gives it as an error, so the exit code is 2.

**Test.** `test_it_starts_or_exits_with_the_cause`.

**Cost.** None.
