# A viewer's frames count at one relay

**Decision.** A relay's metrics count only the frames that are filed under its own site, and a car's reports return to that relay.

A car reports in every other round, and rounds alternate between two relays, so its reports keep to one of them. The car had a rule that brought them back to its home, from when frames were filed under the site of the last report.
Frames have since gone under the site that repairs them. So a viewer whose home was the other relay never reported to the one that had its frames, whose metrics stood still.

The first fix (7d8ce1ca) had the other relay count them too, and a viewer that reported to both was then counted twice. Now the car's rule names the right site, and the relay's is gone.
With only the relay's rule removed, the repairing relay counted 926 of 2,727 frames in `accounts_test.cpp`. A car that is short of credit does not shift its rhythm, and its frames are then counted later, since totals run on.
