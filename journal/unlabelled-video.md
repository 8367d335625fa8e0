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

- A player that takes over the port within that time gets those frames unlabelled, [unless a packet has bounced](bugs/suspects-20-next-player-on-a-port.md).
- A program that reads the details and ignores the warning cannot be told from one that draws it.
- An own encoder's frames in other codecs still reach a program that reads no warning. With no sensor's count every such frame is unverified, so withholding
  them would end all video for programs that follow 0.5.0's manual. So `sidelink_mask()` draws the label before the picture is encoded, which serves 0.5.0's
  example and viewers of 0.5.0 too. It has no vehicle and its structure cannot grow, so it asks whether any encoder of the process lacks a count.
  With no count, no mask and no warning read, there is nothing to draw on: `KnownBugOfOwnDecoders` shows that.
  Withholding those frames is one line in `ViewerScreen::show`. We weighed it again and left it: every program of 0.5.0 with its own encoder and decoder would lose all of its
  video, from healthy cameras too, and such programs must keep working.

## Withholding in every codec lost

We then built it (e40333a8), and took it out after [the review](review-release.md). An unchanged program of 0.5.0 with its own encoder and decoder showed 0 of 87 frames of a healthy camera.
It also blanked two kinds of program that had misled nobody: a viewer that draws the warning in `on_show`, and a sender that masks, as 0.5.0's examples do. The car sees no pixels, so it cannot
exempt masked frames. The known issue stays.

One find of that trial is kept. A viewer in C++ could read details only of a frame that it was shown, so it never got H.264 that is always unverified. It can now read them in `on_reference`.
