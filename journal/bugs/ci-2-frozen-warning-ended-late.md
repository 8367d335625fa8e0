# The frozen camera's warning sometimes outlasted the freeze by over a second

**Found by** a model that ran `outside.pictures` again and again, as ci-2.

**How it showed.** In 2 of 5 runs the warning was still on a picture 1.03 s after the camera had recovered. The check allows 1 s.

**Cause.** We first blamed the still detector. On that film it lets go after 17 or 18 frames, with or without lost pictures. The rest was the receiver, which drew the warning on a frame's own mark
and also on the sender's word in its notices. That word is held for 200 ms, reviewed every 100 ms, and then waits for the next notice. So the time depended on the phases of two timers.

**Fix.** Once a marked frame has come, the marks alone decide, and the warning is held for 200 ms after the last one. That is the least that the word used to add. The word still decides for a
sender that marks no frame, as 0.4.0 does not.

**What lost.** Letting the detector go sooner would miss more freezes behind coarse key frames.

**Cost.** A frozen camera that the detector loses for 0.2 to 0.5 s was sometimes bridged by the late word, and is not now.

**Test.** `FrozenWarning.EndsAtAFixedTimeAfterTheLastMarkedFrameWhateverTheSendersWord`, and `outside.pictures` as it was.
