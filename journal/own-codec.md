# A car's own encoder and decoder

## The problem

Cars have hardware codecs. The only way in for those was H.264 over RTP, a fixed chain in which one loss spoils every frame up to the
next key frame.

## The interface

- **Distances, not frame numbers.** The advice is a mask of safe distances, and a frame names its reference by distance. The caller needs
  no numbering in common with ours, and a picture that its encoder drops costs nothing.
- **Advice, not a plan.** Our planner knows VP8's three buffers. Other encoders have two slots, or eight, and their own rules for marking
  them, so the library says only what is safe.
- **Decoding and showing are two callbacks.** With one, a decoder that ran past the deadline would rightly show nothing, while the library
  believed that it had, and never blanked the screen. With two, the library reads the clock between them, and learns the decoding time
  for its requests, as it does for VP8.
- **H.264 with long-term references is a codec of its own on the wire.** Its decoder sees gaps in `frame_num`. A stock player, or a program
  written for the first release, is refused with the reason, rather than being left to conceal them.
- The C++ class is compiled into the library, on the C calls alone, and its released types keep their layout.

## OpenH264

It gives no direct control of references. It has two slots, marks a frame only by a command in the next one, and does not say what it
did. The example reads each slice header to find out, and names the marking frame as the reference, since only a decoder that has had that
frame holds the slot. Its decoder gives up at a gap unless concealment is on, although there is nothing to conceal; the test compares every
picture with a loss-free decode. Its rate control was replaced by six quantiser steps to a halving. H.264 reaches one packet without
changing resolution, except in key frames.
