# Adding a site a second time lengthened the chain

**Found by** a model that tested from outside, as flint-8. Our mend of [flint-2](flint-2-dropped-relay-key-was-renewed.md) had caused it.

**How it showed.** A `site add` was undone by going back to the earlier city file, and then made again. The relays refused the same undo the second time, since that file now lacked a record.

**Cause.** A site's new keys always got a serial past the listed one. Only a rotation needs that, because its end revokes the serials below the new one.

**Fix.** Other keys only reach the listed serial, which takes no record unless the dropped file had some.

**Cost.** None.

**Test.** `Procedures.ASiteThatIsAddedAgainAfterAnUndoCanBeUndoneAgain` failed before.
