# A lost attach cost a second after a long hold

**Found by** the fault search, in seed 830001527.

**How it showed.** A modem held a sender's uplinks for 22 s, and its only relay restarted. One attach was then lost, and the path returned after 2.2 s.

**Cause.** The answers to the held attaches gave round trips of many seconds, so the next attach waited the longest time, which is 1 s.

**Fix.** Round trips stretch the gap between attaches to 500 ms at most. Calls in an open session still wait up to 1 s.

**Test.** `Attaches.ALostOneIsSoonRepeatedAfterAModemHasHeldTheOthers`, which was the expected failure.

**Cost.** One more attach where a round trip really takes over 500 ms.
