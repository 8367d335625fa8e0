# Counting a viewer's frames at one relay

**Status.** The cause is known, and its first fix lost. Two relays' metrics can still count the same frames.

A car reports in every other round, and rounds alternate between two relays, so its reports keep to one of them. The car has a rule that brings them back to its home, from when frames were filed under the site of the last report.
Frames have since gone under the site that repairs them. So a viewer whose home is the other relay never reports to the one that has its frames. 7d8ce1ca has the other relay count them too, and a viewer that reports to both is then counted twice.

In 3ef947e4 the car's rule names the site of its frames, and the relay's rule is gone. Each frame then counted once. With only the relay's rule removed, the repairing relay counted 926 of 2,727 frames.
The alerts' tests and 258 drawn scenarios passed. But in `ThreeViewers.OfASlowStreamShareTheSearchForTheOneRelayThatHeals`, one of three viewers of a 0.7 Mbps stream then had no repair in time.
The likely cause, which was not traced, is that an early report takes credit from the search. A repair matters more than a metric, so the change was taken out. The next form should shift the rhythm by putting a report off, which costs nothing.
