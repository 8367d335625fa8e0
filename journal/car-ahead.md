# Which car is ahead

**Problem.** Offers had a position with no time or speed, so at 25 m/s they were 9 to 17 m off, and a car that had lost its fix went on
offering the last one. Showing the wrong car's view is worse than showing none.

**Time.** Cars' wall clocks cannot be trusted, so an offer carries its fix's age. That is true only when it is signed, so an offer
with a position is signed each time, about eight times a second. An unsigned age beside a repeated signature was cheaper, but anyone could
have moved a car by changing it.

**Bends.** A cone in front of our own heading loses the car ahead on a bend, and finds the oncoming one. On a steady bend the line between two
cars runs midway between their headings, so distance is measured along that line, and no map is needed.

**Doubt.** Two wishes conflict: blank when unsure, and keep the view through a collision burst, in which no offer is heard. An old position is
wrong by at most half of 2 m/s² times its age squared, so the present choice is kept while that is less than the gap: 5 s at 25 m. A new
choice needs a current position. A car that has lost its fix stays on the map, so the view does not jump past it to one further on.

**Not solved.** With fixes a metre or two off, the next lane cannot be told from ours, so both count; of two cars side by side, ours wins. A car
that offers no video, or never gave a position, is unknown, and the view may be of the car ahead of it. All tests use made-up drives.
