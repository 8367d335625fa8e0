# A moving car's own encoder showed a frozen road for ever

**Found by** a model that tested from outside. It is suspects-8.

**How it showed.** A sender that gave no sensor count froze at 20 m/s. The same bytes were shown 300 times in 10 s, with no label.

**Cause.** `EncodedFeed` never asked whether the car moved, and a viewer's own decoder was refused only unverified H.264. The second had been mended in e40333a8, and 6368cd66 undid that so that programs of 0.5.0 kept their video.

**Fix.** Each such frame now goes through `StreamHandle::admit`, like every other camera's picture. While the car moves, the advice says that nobody watches, a send fails, and the status names
`sidelink_set_sensor_count()`. An own decoder gets unverified frames of any codec only once it reads the warning.

**Test.** `CInterface.AMovingCarWithholdsFramesThatHaveNoCountAndSaysWhatToCall`, and `OwnDecoder.ShowsUnverifiedFramesOnlyOnceItReadsTheWarning` for VP8 and AV1, which failed before the fix. The finder's case and its control hold.

**Cost.** A program whose encoder gives no count has no video while its car moves, nor afterwards. A viewer that never reads the warning gets none from it at all.
The library's other tests now give a count.
