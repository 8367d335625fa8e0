# The lab told its cars of every outage

**Found by** a model that read the journal, as J57. This entry also has the other gaps in the tests that were left of K10, K11, J56 and J58.

**How it showed.** It did not. A real car learns that its modem has no service only if its own software says so, and no test ran a car that is not told.

**Fix.** A scenario can now set `silent_outages`. We ran seeds 1 to 2,400 of the search that way, and 13 failed. Twelve of them fail too when the cars are told. The other, 567, was
short of bytes. So we found no fault that needs the silence. The carrier is taken to bill what is sent in such an outage, and [J3](J3-stuck-modem.md) is the other case.

**Two cores.** `programs.on_two_cores` now runs three relays and two cars through both key rotations on two cores.

**Frames due.** The checker excuses frames that a viewer never heard of. That is a fault of the figure, and now has an expected failure. A viewer that hears nothing cannot know
whether its sender has begun, or is there at all, and the sender does not know that it is wanted. So neither can count those frames.

**Not done.** The check from outside cannot run under the sanitizers, which make the programs too slow for its deadlines. Its error on separate machines needs separate machines to test.

**Test.** Two tests of `SilentOutages`, and `KnownBug.FramesThatAViewerNeverHeardOfAreNotCountedAsDue`.
