# A car whose disk had hung stayed ready

**Found by** a model that tested from outside. It is review-2.

**How it showed.** For 30 s it logged and counted nothing.

**Cause.** Only a write that returned could fail.

**Fix.** `Overdue` holds the start of each job that is handed to a disk or a device. After 5 s the car is not ready, and logs and counts that. The
watchdog uses the same class.

**Cost.** A disk that needs over 5 s for a write makes the car unready.

**Test.** `Hangs.test_the_disk`, and those of `Overdue`.
