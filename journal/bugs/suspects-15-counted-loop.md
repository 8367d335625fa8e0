# A counted camera's loop was live on every pass

**Found by** a model that tested from outside. It is suspects-15.

**How it showed.** A V4L2 camera looped 10 s of a still scene with its counts. About 70 pictures of each pass were shown as live at 20 m/s.

**Cause.** The camera is opened again when its count fails, and a count that then rose for 4 s in a still scene was forgiven.

**Fix.** It must also have risen for longer than the camera had run before it failed, which no loop of this run can. Forgiving it only while the car stands was not built, since that lets a loop pass at a red light.

**Test.** `Evidence.ACountedLoopOfAStillSceneIsNotForgiven`, which failed before the fix. The finder's case and its control hold.

**Cost.** After a sensor's reset late in a drive, pictures stay unverified, or withheld while the car moves, until noise or edges show life once.
