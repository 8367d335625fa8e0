# The record said that video was shown while no player got any

**Found by** a model that tested from outside. It is clients-3.

**How it showed.** With the player of a raw output killed or stopped, the record had a line of video each second, `seen --video` had 151 pictures that
nobody got, and the status said that the view was not lost.

**Cause.** An output counted a picture as shown when it was offered one.

**Fix.** `Screen::show` says what became of the frame, and a raw output says it later by a receipt, once the reader has the last byte. The timer for a
lost view, the status, the record and the count for the ledger all follow that answer. An RTP output cannot know, so its lines and its kept pictures
say "sent". While a view is lost, its reason is looked at again each second.

**What lost, and wrong guesses.** Waiting in `show` for the reader would have held up the next frame's decoding. Asking the kernel whether anyone
listens at an RTP port would work only on one machine. Neither was built.

**Cost.** A raw output without a reader now counts no frames as shown. The pipe is polled each millisecond while it holds a road. The count was
[one or two too many](clients-3b-one-frame-too-many.md) at first.

**Test.** `Seen.test_the_record_the_film_and_the_status_have_only_what_a_player_took`, `RawOutputTest.SaysWhatBecameOfEachPicture`,
`View.OnlyWhatTheReaderTookCountsAsShown`.
