# Shrinking made a starved, frozen camera live

**Found by** a model that tested from outside. It is inputs-7.

**How it showed.** A frozen 720p camera of 0.7 Mbps, shrunk to 640 by 360, had about 400 of 450 pictures shown as live.

**Cause.** The camera's bits were divided by the pixels of the shrunken picture, so its encoder's errors seemed too large to be errors.

**Fix.** A picture that has been fitted carries its `Original`, and the evidence goes by that one's pixels. That includes what libjpeg shrinks as it decodes.

**Test.** `Evidence.ShrinkingDoesNotGiveAnEncoderMoreBits`, which failed before the fix. The finder's case and its control hold.

**Cost.** A starved camera that is shrunk now loses as many healthy pictures as one that is not.
