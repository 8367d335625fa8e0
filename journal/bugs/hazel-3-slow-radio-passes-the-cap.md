# A radio that slows after a burst takes a stream past its cap

**Found by** a model that tested from outside. It is hazel-3, and 0.6.0 has it too. It is open.

**How it showed.** A stream of 4 Mbps with three viewers lost a fifth of its packets for 3 s, and its radio then carried only 0.6 Mbps. One window had 24.3% of cellular bytes, and 12.1% with 2 Mbps.

**Cause.** Repairs are bought against the floor of the next 10 s, and the budget counts on that video being aired. The promise excuses only a source that falls. [road-1](road-1-unsent-video.md) had named this as a cost.

**Fix.** None was built. The bytes are spent before the radio slows, so a car has only these choices.

- It could end the stream once the aired video is 200 ms of floor behind, which closes its windows. But the same promise lets only a restart, a gap in capture or a yield end a watched stream, and no byte would be saved.
- It could count on no video that has yet to be aired. A window that has just begun could then pay for no repair at all.
- It could count on a slower radio, by a lower floor. That takes repairs from every stream, and a radio that is slower still would pass the cap again.

**Test.** `KnownBugOfBudgets.AWindowStaysUnderTheCapThoughItsRadioSlowsAfterABurst` is expected to fail.
