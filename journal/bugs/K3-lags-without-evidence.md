# Frames were called fresh with no evidence

**Found by** the project's check from outside, in its scene `lags`, and listed as K3.

**How it showed.** A camera with no reports that lagged from its start, or crept, was shown stale without bound. With `counted_timestamps`, frames 2 s
old were shown even if reports said so.

**Cause.** The quickest frame was taken to be prompt, and `counted_timestamps` forgave any steady lag.

**Fix.** No frame is shown until a sender report of the same timestamps has come in the last 30 s. `counted_timestamps` is ignored with a warning, and
timestamps that stand still are no longer forgiven. `require_reports = false` is for a camera that cannot send reports and has been measured.

**What lost, and wrong guesses.** Keeping `counted_timestamps` only for cameras without reports would have kept the hole. A server that makes up its
reports sends exactly the packets of a true slip, so no rule can show the one and withhold the other.

**Cost.** A camera with no reports shows nothing by default, and the status says what it needs. That includes the GStreamer command of the 0.4.0
manual, which has gained a line. With the manual's two commands the first frame came after 0.3 to 1.3 s. A camera that counts frames, and whose
reports do not slip with it, is withheld for good after a slip (J32): its packets are those of one that lags.

**Test.** `CaptureClock.NoFrameIsCalledFreshWithoutARecentReportOfItsOwnTimestamps`, and `outside.lags`, which now runs with the tests. Its camera
behind a server that makes up reports is an expected failure.
