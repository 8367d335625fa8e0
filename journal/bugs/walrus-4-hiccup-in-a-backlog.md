# A hiccup let a source's backlog through

**Found by** a model that tested from outside. It is walrus-4.

**How it showed.** A second stall of 30 ms let up to 35 old pictures of `udpsrc` through. A `shmsrc` with `do-timestamp` sent all of its backlog, which is walrus-5.

**Cause.** One picture at the usual pace ended [the doubt](osprey-6-udpsrc-backlog.md), and only network sources had any.

**Fix.** The pace must hold for one more picture than the gap still owes, and at most eight. Any source with `do-timestamp` is judged so.

**Test.** `PaceTest`, and `test_nor_is_that_of_another_source_that_stamps_what_it_reads`.

**Cost.** A long loss costs seven more pictures. An `appsrc` with `do-timestamp` whose pictures are over 15 ms uneven loses some, and a slow one loses up to 16 at its start.
