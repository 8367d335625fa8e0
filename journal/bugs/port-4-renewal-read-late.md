# One slow read at the start shut a renewed car out for the whole drive

**Found by** a model that tested from outside, as port-4. [The mend of wire-8](wire-8-renewal-on-a-slow-disk.md) had left it as a lead.

**How it showed.** After a rotation of the fleet's key, a car with its first files took 3 s to read its stored renewal. It ran on its void credential until a reload.

**Cause.** By its own files that credential was good, so it did not wait, and the late answer was thrown away. A reload with a slow disk could likewise put an
older credential in place of the renewed one.

**Fix.** The car keeps the read, and reloads by itself within a second of its answer. A reload that cannot wait for the disk keeps the credential in use, if that is better.
A read that failed once did the same harm, as another such model found (link-4). It is now tried again each second.

**Cost.** None.

**Test.** `Procedures.ARenewalThatIsReadLateIsTakenInByACarWhoseFilesPredateARotation` and `Procedures.ARenewalThatCouldNotBeReadIsNotGivenUp`. The testers' scripts hold.
