# The cars of a thin stream ask about revocations, from a share that the sender names

**Decision.** In a stream without a repair path, each car may spend a fixed share of the last 10 s of video on questions.

**Status.** It stands, and ends [keys-1](bugs/keys-1-revoked-before-it-began.md).

## The problem

A thin stream was promised to spend nothing, so a thief needed only a low `bitrate_mbps` to be shown for ever. A thin sender never learnt of a stolen viewer either.
The promise now allows those bytes under the cap. But a viewer knows neither its sender's cap nor its floor, and
[had broken the cap](bugs/seal-5-thin-stream-without-repairs.md) by guessing.

## Options

These were weighed on paper, and only the last was built.

| option | objection |
| --- | --- |
| The sender lends credit, as it does with a path. | A viewer of 0.5.0 takes any credit to mean that the stream has a path. |
| Viewers assume the lowest cap, which is 1%. | No usual thin stream could pay for a question. |
| Viewers save up for as long as it takes. | The savings of three are spent in one window, which did not earn them. |
| The welcome names a share, and nothing is saved beyond 10 s. | The thinnest streams still cannot ask. |

The share is `cap x floor / (4 x (1.1 + floor))`. It holds even if all four cars have saved at 110% of the nominal rate, the source falls to its floor, and new viewers
then earn anew. An attach and a question with its record are priced at about 700 bytes. Under the default cap, the tests drop a revoked sender within 4 s at
0.36 Mbps, and within 11 s at 0.16 Mbps with a floor of 25%, or at 0.1 Mbps with one of 90%.

## What is left

- Below those rates nobody asks, as `Viewers.WhereTheCapPaysForNoQuestionNoneIsAsked` shows. Cars that took turns could go about four times lower. But with a cap of 1%, 0.1 Mbps
  and a floor of 25%, a whole window is sure of 312 bytes, which is less than one attach and one record.
- A sender with altered software can claim to be such a stream, or lend no credit. We planned a fallback for viewers that get no credit, and dropped it, because the
  first lie would work as well.
- A sender of 0.5.0 names no share, so its viewers go by their own cap and a floor of 25%. Asking nobody would have spared every thief who does not upgrade.

Of 400 seeds from 8800001, one failed: in 8800187 a thin sender's undated attach was left to the car's count, and the car's disk then went back. That is the fault of undated
uplinks, which thin streams could not meet before.
