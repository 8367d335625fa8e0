# The library aborted a program that was short of descriptors

**Found by** a model that tested from outside. It is review-3.

**How it showed.** Opening and watching ended in SIGABRT.

**Cause.** Failed system calls were assertions.

**Fix.** They throw `std::system_error`. The C interface turns that into a failure. An event loop logs it and runs the task again, and a feed or a
view takes it as its own trouble. The decoders' libraries failing to get memory as they start is still an assertion.

**Cost.** None.

**Test.** `CInterface.AShortageOfDescriptorsFailsTheCallAndNotTheProgram`.
