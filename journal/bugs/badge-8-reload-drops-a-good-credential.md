# A reload that could not read the renewal put a void credential back

**Found by** a model that tested from outside, as badge-8.

**How it showed.** A car had run through a rotation of the fleet's key. A reload while reads of its renewal failed left it unready until they worked again.

**Cause.** The reload fell back on the credential in use, but judged it without the records that the car had learnt on the road. So its fleet key was unknown.

**Fix.** A reload starts from all the records that the car runs with. That also mends the reload in [badge-2](badge-2-key-file-from-a-learnt-key.md).

**Cost.** A car that has learnt that its own credential is void now refuses a reload that brings no better one.

**Test.** The middle of `test_a_renewal_and_a_new_fleet_key` failed before.
