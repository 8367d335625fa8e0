# A receiver that had driven out of radio range never left

**Found by** a model that tested from outside. It is core-4.

**How it showed.** Three such cars kept the car behind out, and spent 37 kB a second.

**Cause.** Both ends counted what came over cellular as a sign that the other was there.

**Fix.** A receiver leaves after 12 s without the direct link. Its sender gives its place away after 6 s and drops it after 15, unless feedback over cellular
shows that it still hears the sender.

**What lost, and wrong guesses.** Going by the direct link alone at the sender would have dropped a receiver whose radio only fails to send.

**Cost.** A blackout of over 12 s ends the stream, and the viewer joins again afterwards. In the lab, a blackout of 25 s then broke the cap as the checker
judged it, by 264 bytes, since it took the stream to have gone on.

**Test.** The `RadioRange` tests.
