# The marking of a reduced picture flickered after missed pictures

**Found by** the check from outside, in one CI run: `pictures.marking_flickers`.

**How it showed.** A pipe's reader got nothing for 2 s, and then had the marking for under 1.5 s.

**Cause.** By the logs and the code, the marking's two seconds ran from the last reduced frame that was drawn, whether or not that reached the screen. The scene was not reproduced.

**Fix.** They run at least from the first picture that is shown with the marking.

**Test.** `SteadyMarking.LastsTwoSecondsFromTheFirstPictureThatIsShownWithIt`.

**What is left.** By a reviewer's reading, a receipt that comes just as the hold ends can let one picture go unmarked before the marking returns, and a picture that a pipe's reader finishes late gets a shorter hold.

**Two more, found by reading.** The two seconds ran from that picture's deadline, though a pipe's reader can finish it much later. And if its receipt came after the next picture had been drawn bare, the marking came on, off and on again.
Now each picture that is drawn renews a marking that nobody has seen, and the two seconds run from when one reached the screen. `LastsTwoSecondsFromWhenALatePictureReachedTheScreen` and
`ComesOnceAndLastsWhateverIsMissedAndHoweverLateReceiptsAre` show them. Neither was seen on the real programs.
