# A test's display began to listen in the middle of a picture

**Found by** CI, as ci-1. It is a bug of the check from outside, and not of the product.

**How it showed.** `outside.rejoins` failed once with `frames.never_captured`, at 0.39 s. The cameras of that scene start a second after its cars.

**Cause.** A car sends its lost view as several RTP packets every 50 ms. Four scenes opened their displays' sockets after their cars had started. A socket that opened between two of those
packets got a picture's tail, which the check took for a picture that no camera made. We opened 6,000 such sockets beside running cars on a quiet machine, and 2 got a tail.
The process that opens them has a higher priority than the cars, so it can interrupt one.

**Fix.** `Town.add_display` opens the socket, and only then gives the address for the car's config. Every scene uses it. No rule of the check changed, and it now also sees each car's first pictures.

**What lost.** Leaving out each display's first picture would have excused a real fault.

**Test.** `outside.displays` sends one picture across the start of the filming. It failed before.
