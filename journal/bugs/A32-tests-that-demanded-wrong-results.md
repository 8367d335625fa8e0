# Tests demanded the wrong result

**Found by** a model that audited the project from outside. They are A4 and A32.

**How it showed.** Tests named `Limit` asserted that a picture was late, that a road stayed on the screen, or that the wrong car was shown. They counted as passes, and an improvement would have failed them.

**Fix.** Each now asserts the promise inside `known_bug`: the two stalled outputs, the killed car's player, a pause within a round trip, and a lasting error of a lane.
A `Limit` test that is left asserts only the safe side, such as that no car is shown.

**Not done.** A4 also asks why a car feeds players that check no deadline at all. Refusing them would end every recording and desk player, and a pipe cannot say what reads it.
The manual offers none of them as a driver's screen, and the known issues list them.
