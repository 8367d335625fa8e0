# A picture's age has one owner

**Decision.** `CaptureClock` dates all RTP, for a car and for `sidelinksink`. A sender report counts only on positive proof. The sink believes no stamp until it has followed the picture back to its source. This stands.

## The problem

Two finds let pictures of 200 ms pass as fresh, and both came from taking a missing sign for proof.

- A report was taken to tell the present unless its timestamp was among the last eight frames'. One lost frame made a useless report vouch for 885 frames (platforms-2).
- A stamp was taken for a capture time unless an element on a short list had been seen. `compositor` was not on it (platforms-3).

The sink also had its own estimator of a camera's lag, `RtpLag`, which could not read reports.

## Reports

| option | result |
| --- | --- |
| Remember that a camera repeats | It misses a loss at the first two reports. |
| Hold each report until frames show that it lies between two in a row | It is safe, but four tests of sound cameras failed. Slips, holds and understatements are all reckoned from the moment at which a report comes. |
| **Take it at once, let it vouch only when proved, and undo it if it is not** | Every earlier test passes unchanged. |

A report that falls where a frame may be missing is dropped. With one frame in seven lost, a sound camera lost no picture to that in five minutes.
Our first version excused a report from 200 ms before the first frame seen, and the seeded test found a repeat there. Now only a report by which the age is over a deadline away from a repeat's needs no proof.

## The sink

| option | why it lost |
| --- | --- |
| Watch a mixer's input, and take its newest stamp | That is an upper bound. It misses a queue between a decoder and a mixer, a second mixer, and a pad's offset. |
| Attach the capture time to the buffer | Mixers drop it. |
| **Record what passes every input, and walk back** | An element that keeps a stamp is followed by it. A mixer is asked which buffer it drew. Any other gives the newest picture that had come in and is not stamped later. |

`RtpLag` and `SlowClock` are gone. We expected `CaptureClock` to miss some lags that they caught, and ran all their tests on it. It caught every one.

| case | `RtpLag` | `CaptureClock` |
| --- | --- | --- |
| a sudden lag that holds for 2 s | forgiven | a lag |
| a creep behind bumps | missed | a lag |
| a lag from the start, or a creep of 1 ms a second, with reports | missed | a lag |
| a rise of 20 ms | no video until a restart | pictures 20 ms older |
| a clock's step during a lag, or a slow clock that was not measured | no video until a restart | video returns |
| a clock that steps back by 500 ms | 2 s withheld | followed at once |

## What was not done

The design review proposed to delete the rules for slips, set-back clocks and understatements, and to label every camera without a synchronised clock as unverified. Stale pictures that are withheld today would then be shown with a label, so they stay.
The sink still shows RTP that has no reports, without a label. A source without RTP that stamps at reading has only its pace, which is no measurement either.
