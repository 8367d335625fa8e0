# Cars from before 0.5.0 are refused

**Decision.** A car that is known to run a release before 0.5.0 is not watched, let in or relayed. A bound on a peer's clock is kept until drift
wears it out, or a packet proves it wrong.

**Status.** It stands. It replaces the allowances for 0.3.0 in [slewed-clocks.md](slewed-clocks.md).

**Problem.** A time daemon may slew the clock of 0.3.0, which made its frames up to 12 ms late (J7). Allowing for that in every deadline lost four rescues in five.
The guard that we had instead gave up a bound after 1.6 s of equally slow feedback, and so withheld 401 of 510 timely frames between two current cars (search-2).
Releases 0.3.0 to 0.5.0 share one version of the wire, so the guard could not go without a refusal.

**How each is told.** Nothing could be added, since 0.5.0 must pass as it is.

| who | is told by | then |
| --- | --- | --- |
| a sender of 0.3.0 or 0.4.0 | a flag that its offer lacks | the viewer does not join, and says why |
| a viewer of 0.3.0 | its join has no flags | the sender gives no welcome, and logs it |
| a viewer of 0.4.0 | its own offers, if it makes any | the same |
| any of them, at a relay | the release in its hourly report | that report is saved, and the rest of that run is refused there |

A viewer of 0.4.0 that offers nothing sends the same join as 0.5.0, and gets video. Its clock is not slewed, so its deadlines are right. A relay that has not had the hourly report
serves an old car too. Joins now carry a flag that a later release can demand. An old car's offers still count for the channel and for the road, since it is there.

**What went.** Full frames for old viewers, the check for cropped frames, the recall of credit, two flags of reports, the longer break on a channel, and the doubting of bounds at both ends.
On `real-street.toml`, seeds 7101 and 7102 of 30 s missed 15,225 and 15,085 frames of 216,000, against 15,225 and 15,086 with 0.5.0.

**What it costs.** A viewer whose clock stands still for less than a packet's journey is not found out. Its deadlines are that much late until drift has worn the bound out, which takes
2 s for each millisecond, where the guard took 1.6 s in all. A clock that runs through every pause was already a requirement (J15).
Notices have [since been stamped](viewers-evidence.md), which finds such a pause.

**Wrong guess.** We took a test of late feedback for one of references. At 250 ms it had passed only because the spoilt bound made the viewer give up its frames.
That viewer now keeps its picture, and needs no key frame.
