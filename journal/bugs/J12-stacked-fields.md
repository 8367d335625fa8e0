# Two fields, one above the other, were shown as one picture

**Found by** ourselves: the journal or the manual already named it as a limit, and the list of known bugs has it as J12.

**How it showed.** By reading: the road would be shown twice, squashed.

**Cause.** The driver's answer was not checked for that layout.

**Fix.** It is refused by name.

**Cost.** Such a camera gives no video.

**Test.** `test_two_fields_one_above_the_other_are_refused`.
