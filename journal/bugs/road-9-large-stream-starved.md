# A stream that needed the whole channel waited for ever

**Found by** a model that tested from outside. It is road-9.

**How it showed.** Two small streams yielded for it every 40 s, and took the empty channel again.

**Cause.** An overdue stream was protected only while the streams already on the air left it no room.

**Fix.** Our own load now counts against its room ([road-5](road-5-fast-camera-filled-the-channel.md)), and a stream that cannot shrink needs only one
place.

**Cost.** None beyond those.

**Test.** `Sharing.AnEmptyChannelIsLeftToAnOverdueStreamThatNeedsAllOfIt`. It was written after the fix, so we saw only the tester's script fail.
