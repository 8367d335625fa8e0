# Video that cannot be labelled is withheld

**Decision.** Unverified video on which no car can draw goes only to a display that is known to label it.

**Status.** It stands.

## The problem

Passed-through H.264 bore its mark only in an RTP timestamp, the library's `warning` and the status. So another maker's player, a program that reads no warning,
and any player behind a car of 0.5.0 showed a standing car's looping camera as live.

## Options

| option | outcome |
| --- | --- |
| The receiver decodes, draws and encodes again | Not built. Every player would keep its video, but it needs an H.264 encoder in each receiver, and `reencode = true` does that work once. |
| The sender withholds all such video | Not built. It is the shortest, but `sidelink-play` would lose a view that it can label. |
| A setting that says that the player labels | Not built. The manual's own command would show nothing by default, and the setting outlasts a change of player. |
| **Go by what the display does** | Chosen. A player asks the time, a program reads a frame's details, and a car's join names its release. |
| A form of the mark that 0.5.0 takes for malformed | Not built. It would spare the other receivers, but the old car could not tell its driver why. |

A question holds for 0.8 s and for eight frames, whichever is longer. A player asks only while it is sent something, so time alone would end its word at each stall of the car's.

## What is left

- A player that takes over the port within that time gets those frames unlabelled.
- A program that reads the details and ignores the warning cannot be told from one that draws it.
- A viewer of 0.5.0 with its own decoder still gets an own encoder's unverified frames, as it always did. For its sake `sidelink_mask()` draws the label before the picture
  is encoded. That call has no vehicle and its structure cannot grow, so it asks whether any encoder of the process lacks a count.

## Every codec

At first the rule held only for H.264. With no sensor's count every frame of an own encoder is unverified, so we twice declined to end all video for programs that follow
0.5.0's manual. But the car knew that those frames were unverified and unlabelled, as [a review](review-metros.md) said. Now the rule holds for every frame that sidelink has not decoded.

| option | outcome |
| --- | --- |
| **Withhold until the viewer has read a frame's details** | Chosen. One call at either end restores the video, and the status names the viewer's. |
| Exempt frames that were masked | Not built. It would spare 0.5.0's pair of examples, whose pictures were labelled already. But the car sees no pixels, so it could only guess that the masked picture was the encoded one. |

We also found that a viewer in C++ could never meet the rule for video that is always unverified. It could read details only of a frame that it was shown, and can now do so in `on_reference`.
