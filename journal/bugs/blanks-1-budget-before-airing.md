# Video earned budget before it had aired

**Found by** a model that tested from outside. It is blanks-1.

**How it showed.** A radio's queue refused everything for 150 ms as a viewer joined, and about 600 bytes went over cellular against no video.

**Cause.** A frame earned as it was queued. What the radio dropped was taken back only at the next frame, which earned afresh.

**Fix.** Only video that has left the car earns. `AirLog` follows each datagram through all of a radio's lanes, and the driver tells the core what still waits. The first welcome
therefore lends nothing, and a notice brings the credit once the frame has left. The emulator's radio drops nothing inside the car, so there a frame still earns as it is sent.

**Test.** `SendingProcess.AndItsViewerSpendNothingUntilVideoHasLeftTheRadio`.

**Cost.** One more notice for each viewer at a stream's start. If that is lost, the credit comes a frame later. A sender wakes every 2 ms while video waits.
