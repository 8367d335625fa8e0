# Cars that could not show a stream kept its places, and bought repairs

**Found by** a model that tested from outside. It is clients-17.

**How it showed.** Three such cars shut out a fourth, and used 312 kB of cellular in 17 s.

**Cause.** Their frames were dropped, but the core stayed joined.

**Fix.** The core watches only while some output can show the codec in the offer.

**Cost.** The sender no longer hears why such a car shows nothing. The car itself says so.

**Test.** `Watches.test_cars_that_cannot_show_the_video_leave_its_places_free_until_they_can`.
