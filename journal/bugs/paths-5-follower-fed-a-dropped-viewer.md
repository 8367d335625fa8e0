# A follower fed a viewer that could show nothing

**Found by** a model that tested from outside. It is paths-5.

**How it showed.** A viewer fell out of its sender's range, but still heard two others. After the sender had dropped it, they passed most of the stream on to it for 75 s.

**Cause.** Any resend counted as hearing the sender, so the viewer stayed and asked for every frame.

**Fix.** Only video and notices show that the sender is in range. A viewer that still hears a little of a sender which has dropped it had the same fault. So a viewer also asks no
companion once it has had neither a notice nor a frame for 1 s. We first tried 12 s without a notice, but a sender goes on sending notices until it drops a viewer.

**Test.** `PassingOn.DoesNotKeepAReceiverInItsSendersRange` and `EndsForADroppedReceiverThatStillHearsALittleOfItsSender`.

**Cost.** A viewer that hears nothing of its sender leaves after 12 s, even if the sender hears it and companions bring it every frame.
