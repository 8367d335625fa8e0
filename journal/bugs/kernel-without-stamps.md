# A car would not start on a kernel without transmit stamps

[Counting on evidence](../counting-on-evidence.md) has replaced this fix in whole or in part.

**Found by** CI, after the mends of crowd-5 and crowd-6.

**How it showed.** Under ARM64 emulation, both ends of `arm64_stream` exited with "the kernel will not say which datagrams it sends".

**Cause.** Billing what the kernel really sent needs `SO_TIMESTAMPING`, which the emulator lacks, and the socket refused to open without it. So a
matter of billing stopped direct video.

**Fix.** Where the kernel does not know that option, a datagram that it accepts counts as sent, as in 0.4.0.

**What lost, and wrong guesses.** Turning the car's repairs off in the test would have hidden the refusal.

**Cost.** On such a kernel, datagrams that its queue drops are billed, and a stuck modem is not noticed.

**Test.** `make test-arm64`, which failed without the fix.
