# `status` called a relay whose credential had lapsed a stranger

**Found by** a model that tested from outside, as badge-7. Release 0.4.0 has it too.

**How it showed.** The message was "something other than this fleet's relay answers", where the cure was a renewal.

**Cause.** One flag stood for every reason to refuse a relay's credential.

**Fix.** A genuine credential that has only expired gets its own message, which names the cure.

**Cost.** None.

**Test.** `Service.ARelayWhoseCredentialHasLapsedIsNotCalledAStranger` failed before.
