# Closing in order lowered a sure total

**Found by** a model that tested from outside, as closing-6.

**How it showed.** A sure 10,121 bytes closed as 3,881, after an interrupted close, or after the city's first one.

**Cause.** Any other ballot made a closer put undated bytes off. And they jumped from the car's first day to the day after the last closed one.

**Fix.** A ballot claims undated bytes before it takes them in, and only other claims put them off. Ignoring ballots that we have outbid lost, since a
third closer may still decide one. They are due in the later of the two days.

**Cost.** A new car's undated bytes move once, if a bill is read before its first dated entry is saved.

**Test.** `Late.UndatedBytesStayInAMonthWhoseCloseIsInterruptedAtAnyStep` and `Late.UndatedBytesStayInTheirCarsFirstDayWhenAnEarlierOneIsClosed`.
