# A global vehicle crashed the program at exit

**Found by** a model that tested from outside. It is cabin-8.

**How it showed.** It ended in SIGSEGV when no relay answered.

**Cause.** spdlog's registry and OpenSSL were first set up after the global, and so were torn down before it.

**Fix.** The library sets both up as it loads, and its own statics with destructors are never destroyed.

**What lost, and wrong guesses.** The first fix passed the tester's script, but our test still crashed now and then: `OPENSSL_init_crypto` with no
option does nothing. The test now lets the car run on for a second after the statics have gone.

**Cost.** We first loaded OpenSSL's texts, so a program's own options against those, or against cleaning up at exit, came too late. The library now gives only
`OPENSSL_INIT_NO_ATEXIT`, which has no opposite. That still allocates, so `CRYPTO_set_mem_functions()` comes too late.

**What we tried since.** A small program gave that option only when it first needed OpenSSL, as the library could when a vehicle opens. It ended cleanly by itself. If its `main` had used OpenSSL first, the option was ignored,
and a static object that used OpenSSL at exit ended in SIGSEGV. That is this bug again, for any host that speaks TLS. Closing every vehicle from an exit handler was not built, since the host's threads may still be calling it.
So `KnownBugOfTheLibrary.LoadingItLeavesOpenSslAsItWas` stays.

**Test.** `Ends.test_a_global_vehicle_closes_at_exit_while_no_relay_answers`.
