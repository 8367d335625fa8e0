# One peer's long headers made later streams thin

**Found by** a model that tested from outside (core-8).

**How it showed.** After an IPv6 car had watched for 2 s, later streams of 0.6 Mbps had no repairs until a restart.

**Cause.** The largest header size that any peer had named was kept for the life of the process.

**Fix.** Each stream's budget or credit keeps that of the cars that are in it now, and `Prices` are reckoned from that.

**Cost.** None.

**Test.** `Billing.APeersLongHeadersAreForgottenWithItsStream`.
