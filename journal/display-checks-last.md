# The display checks the deadline

**Decision.** A raw output lends each picture from shared memory with its deadline. The display reads the clock last, shows or drops the picture, and says which.

**Status.** It stands. For our own displays it replaces the allowance of [clients-5](bugs/clients-5-picture-outstays-its-deadline.md), which now serves only a pipe's reader.

## The problem

Pictures left the car without their deadlines. So the car had to guess how long a reader would take, and a stall on either side made a picture late
(clients-5, K1, K2). With a stall of 100 ms in the car, 0.5.0's `sidelink-play` showed a picture that was 105 ms old. The guess, of 2.2 to 6 ms, also cost frames.

## Options

| option | outcome |
| --- | --- |
| Three slots with a sequence number, which the reader checks after copying | Not built. Python has no memory fence, which ARM64 would need, and a reader could not use a picture in place. Waking, presence and answers would need a socket anyway. |
| **Slots that are lent over a socket, and left alone until answered** | Chosen. The system calls order the memory, and nothing can tear. Eight slots outlast the 184 ms of a lost view at 30 fps, so a slow reader still finds a fresh one. |
| A deadline in each `FRAME` line of the pipe | Not built. Readers that take that line for six bytes would break, and no answer comes back. |
| The pipe takes its pages straight from a slot | Not built. A reader that splices keeps those pages after the pipe is empty, so reusing the slot would tear its picture. |
| The pipe is fed by a borrower, which copies | Not built. It adds a copy and a wake-up, and the pipe's reader still sees no deadline. |
| No output that an ordinary player can read | It would end J10, and delete about 700 lines. But 0.5.0's manual offers pipes and RTP to any player. |

So the pipe and the slots are two readers of one output, but not of one memory. RTP needs a bitstream, and [carries its deadlines itself](player-asks-the-time.md).

## What it gained

`bench/real_cars/drive.py`, with a highway clip, adaptive frames and one receiver, on seeds 610001 to 610003, the programs in turn. Each run has **only 899 frames**, with one
core for each car on a busy machine. So only the last column is this change's own gain, which is 0.6 points on average.

| program, and what is read | missed, % | of that, whole but too late for the output |
| --- | --- | --- |
| 0.5.0, the pipe | 6.12, 4.78, 13.90 | 1.89, 0.44, 0.89 |
| this change, shared memory | 4.34, 3.11, 11.79 | 0.66, 0.44, 0.33 |
| this change, the pipe | 6.56 | 2.00 |
| `sim` | 2.00, 2.00, 10.56 | |

`Screen` went from 14 virtual calls to 6. Its nine outcomes became "shown", or one of four troubles that the status already named. The pipe's allowance
is no longer added to the decoding time that a receiver reports, and that was not measured alone.

## What failed, and wrong guesses

- We expected to delete most of the pipe's 438 lines. A pipe's reader must still get no picture that it cannot finish in time, so they stay, and `src` grew by about 380 lines.
- `sidelink-play` first read the clock, and then queued the picture for another thread to convert. It now converts first, on one thread. With no source element, nothing
  reported a sink that refused the format, so the player checks that itself.
- `accept()` fails in a shortage of descriptors even when nobody calls. The first version threw then, and left a pipe's reader with no pictures. The test for that found
  an older fault: a picture that could not be taken back counted as shown, though nobody had read it.

## What is left, and why no program can cure it

- **A stall after the last check** (K1, K2). Two runs that differ only by a stall between the reading of the clock and the handing over are alike until then, so the program hands over in both.
- **A reader that does not check** (clients-5). One that pauses just after its last byte looks to the writer like one that does not.
  One that pauses just before it already holds the road. The writer can only give a byte, and the road is shown late, or never give one, and an older road stands for good.
  The pause cannot be foreseen, since both readers were alike until then. A habit can be: a reader that paused 60 ms inside every picture used to get every road late.
  Two pauses within a second now add the shorter to its allowance, so it gets lost views until it stops.
- **A player with no timer** (J10). A dead process sends nothing. A second process could cover a killed car, but not a hung computer or a cut cable.

The [requirements](../docs/requirements.md#the-display) state all three.
