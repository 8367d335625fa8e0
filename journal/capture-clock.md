# Telling a camera's slip from its lag

**Decision.** A camera's frames are timed from its quickest one, and only slip that its reports prove is forgiven.

**Status.** It stands in part: see the last section.

## The problem

When frames fall behind their RTP timestamps, either the frames are late or the timestamps lost time. The first must be withheld and the second
shown. Up to 8df593e, `CaptureClock` guessed from the shape of the fall: a "slow spell" of a counting camera was forgiven. Mock cameras showed it wrong both
ways. A slip of two frames, or a small step of the camera's clock, stopped video for good. An encoder that fell behind at the pace of a spell was shown stale. The test of slow
lags over 150 ms had been dropped to make room for the guess. `counted_timestamps` wanted three even gaps, so it failed on a camera that leaves out every third frame.

## The options

| design | a slip | a lag that looks like a spell | verdict |
| --- | --- | --- | --- |
| guess from the shape (8df593e) | forgiven only as a spell of 450 ms or more | shown stale | deleted, with `SlowSpell` and five members of the clock |
| the quickest frame alone | withheld for good | withheld | the fallback, when there are no reports |
| take capture times from the reports' wall clock | forgiven | withheld | not built: it trusts the camera's date, and a step of that would hide a lag |
| **the quickest frame, less what reports prove to be slip** | back at the next report | withheld | chosen |

A slip is the time between two reports, less the advance of their RTP time. The time is the camera's own unless that exceeds ours by 20 ms, which
means that its date was set. Our first version took the lesser of the two clocks. That lost the network's jitter at every report, and long slow spells left a
false lag behind.

In 0.2.0 we had rejected reports, because ffmpeg's and GStreamer's run with the wall clock even when the timestamps count frames. That is still so. Such a camera is
withheld after a slip, the warning names `counted_timestamps`, and with that setting reports are not read.

Three smaller rules remain, and each has evidence of its own and no guess:

- A single short step of the timestamps, while the frame itself came on time, is the camera's clock. A lag would have shown in the arrivals.
- Timestamps that step by 33 ms for 33.3 slip by 1%, which is 50 ms between reports. When two intervals agree on a rate of up to 2.5%, it is applied between reports too.
- Reports give a frame's whole age, so a lag that was there from the start shows. At first we allowed them 100 ms of error, which was a guess. The check from
  outside then had every frame shown stale behind lags of 60 and 90 ms that truthful reports had stated. So we measured the age that reports give the
  quickest frame: -0.2 to 1.4 ms from GStreamer, and -7 to -40 ms from ffmpeg, which understates. An allowance of 5 ms still let a creeping lag show frames 52 ms old,
  so there is none now, and a report that was itself held up is not asked. The measurement also caught a real lag that
  we had not known of: `ffmpeg -re -stream_loop` was 483 ms behind after its first loop.

The drift logic is unchanged, and now stands alone in `ClockDrift`. We looked for a simpler rule and found none that both follows a 29.97 camera for an hour and
keeps a standing lag from wearing away. The property test found that drift was then counted twice, by it and by the reports.

## VLC

H.264 piped into VLC 3.0.24 and served over RTSP arrives 1.5 s old. We read its packets with a bare client:

| what might give it away | what we found |
| --- | --- |
| an opening backlog | none: the first twelve frames were 1,477 to 1,505 ms old, like all the rest |
| sender reports | the first came after 129 frames. Its RTP time was exactly the last packet's timestamp, and its wall clock was the present |
| its caching settings at zero | frames were still 244 to 261 ms old |

So nothing in the packets shows the lag, and no setting brings VLC under 50 ms. It names itself in its SDP, and is refused by that name. Its reports also taught us that one
which repeats the last timestamp would excuse any lag, so those are ignored from every camera.

## What stays withheld

A camera that sends no reports, and misses two frames or steps by 33 ms, sends the very packets of an encoder that is 67 ms behind or 1% too slow. Both are withheld, and the
warning says that there were no reports to decide by.

## The first frames

Passed through, the first two frames of an opening burst used to be shown, since withholding them would cost every camera its first key frame. They now wait
2 ms, and are withheld if the next frame begins in that time. The price is that a first key frame which only just made its deadline now misses it: one that took 47 to 48 ms did so in each
of three runs, and video began a second later. Letting those frames leave in pieces
during the wait was worse: a receiver joins at the first piece, and never gets it.

## Lags that left a trace after all

The check from outside showed stale frames behind the lags that the manual admits. We went through each, asking whether a prompt camera could have sent
the same packets. Where it could not, the lag is now caught. Each row has a test in `capture_clock_test.cpp` that failed before.

| the camera | what was shown | now |
| --- | --- | --- |
| A report shows a lag. | The next frame too, since captures were never allowed to go back. | Captures go back, and such frames are withheld. |
| Its reports have no wall clock, as RFC 3550 allows. | Every report after the first passed for one that was held up, so a creeping lag was never seen. | They give ages, though never slips. |
| Its reports wait in the same queue as its frames. | The second such report was believed. When the queue drained, frames 300 ms old passed for fresh. | A report that comes among late frames can only make them older. |
| It lags, says so, and starts a new session. | Stale frames until the next report. | The age is kept until then, or for 10 s. |
| A backlog takes over 5 s to drain, or drains at under 4/3 of the frame rate. | All the rest of it, since frames that outran their timestamps for that long were taken for a fast clock. | Frames are withheld for as long as they gain. A backlog that drains at nearly the frame rate shows until it has gained 50 ms. |

The last row has a price. A camera whose timestamps run more than 2.5% fast, such as raw H.264 at 30 frames a second that ffmpeg takes for 25, sends the packets of a
backlog without end. It now needs `counted_timestamps`, unless its reports show its clock to be fast, and the warning says so.

These stay as they were:

| lag | what we weighed |
| --- | --- |
| constant from the start, with no reports | Its packets are those of a prompt camera, byte for byte. Only refusing every camera without reports would stop it, and the manual's own GStreamer command, released in 0.2.0, sends none. Such a lag is a wrong `capture_delay_ms`, which no report can rule out either, if it comes before the timestamp. |
| constant from the start, until the first report | Waiting for a report would cost every camera without them 5 s at each start, and every other up to 5 s. The lagging camera is withheld for good after that report, so it is found when it is installed. |
| creeping at under 0.2%, with no reports | A camera of 29.97 frames a second that stamps them as 30 creeps at 0.1%. A limit of 0.125% would catch the scene's 0.15%, and leave the kind open. |
| ahead of a server that makes up its reports | Those are the packets of a true slip. The burst at the lag's end would give the server away, but only after the harm. Not built. |

So the `lags` scene still fails. Behind lags of 60 to 300 ms, a camera with reports has one stale frame shown, the one before its first report, where it had two.
Without reports all its frames are. A creep of 0.15% without reports showed 892 stale frames in a minute, and one of 0.5% showed 14, by at most 2 ms.

## Since then

[Frames now wait for a report](bugs/K3-lags-without-evidence.md), and `counted_timestamps` and the rule for a short step
[are gone](bugs/connectors-3-jitter-wears-lag.md).
