# A car that could not read its renewal at the start forgot later revocations

**Found by** a model that tested from outside, as a lead beside [port-4](port-4-renewal-read-late.md). Our test then showed it on the real programs.

**How it showed.** A car took a renewal, restarted, and learnt of a revocation. After one start at which `renewal` could not be read, its `state` no longer had that revocation.

**Cause.** `state` kept only the records after those that the car had at its start, which included the ones in `renewal`. Without that file they did not follow on from the
city file's, so they were refused, and the next write left them out.

**Fix.** `state` keeps every record after those of the city file and the list of credentials, so it needs no other stored file.

**Cost.** The records in `renewal` are stored twice. A `state` that an older release wrote is whole only after one start that reads `renewal` in time.

**Test.** `KeyProcedures.test_a_start_that_cannot_read_the_renewal_forgets_no_later_revocation` failed before.
