# Bytes that are altered inside a camera, and still decode, are shown

**Found by** our own trials of [damage inside a camera](../camera-damage.md). It is what is left of J11, whose other part [is mended](J11-last-bytes.md). No fix can exist.

**How it shows.** One bit of a slice is flipped before the camera makes its packets. Some blocks are then wrong until the next key frame.

**Why no fix can exist.** The altered stream is a valid one, of another picture. A sound camera that saw that picture could send the same bytes, so any rule that withholds the one withholds the other. UDP's and TCP's checksums are made after the
damage. H.265 lets an encoder add a hash of each picture, but that is optional, x265 leaves it out unless it is asked, and a camera that sends none gives nothing to check. We do not read it.

**Test.** `KnownBug.BytesThatAreAlteredInsideTheCameraAndStillDecodeAreShown`.
