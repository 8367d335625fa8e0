# The player asks the time

**Decision.** `sidelink-play` bounds the car's RTP clock by a round trip, four times a second, and shows a frame only before its timestamp.

**Status.** It stands. It replaces the guesses of [port-3](bugs/port-3-player-starts-in-a-backlog.md), [quill-2](bugs/quill-2-player-forgave-a-delay.md),
[fern-4](bugs/fern-4-slow-key-frame-in-a-backlog.md) and [birch-4](bugs/birch-4-backlog-still-seems-calm.md).

## The problem

The player dated frames by the quickest that it had seen. Arrivals alone cannot tell a delay from an offset of the clocks, so each rule for backlogs and drift left a link that
fooled it. It also gave the link a fresh 50 ms: with frames that were 20 ms old and a link that slowed by 35 ms, 0.5.0's player never blanked.

## The rule

The car reads its clock after the question left, so a delay on either way can only make a deadline seem earlier. The player keeps its best answer, wears it by 500 ppm, and
replaces it if a newer one is better, contradicts it or names another run. With no answer for 2 s it shows nothing. That takes 3 constants where the guesses took 9.

In virtual time it shows no late frame on any link of the earlier tests, or on 300 random ones with restarts of the car. Between two network namespaces whose clocks were
7,000 s apart it showed 150 of 150 frames, by unicast and by multicast.

## Options

| option | outcome |
| --- | --- |
| RTCP sender reports | They go one way, so they are held up with the frames. |
| Send RTP only to a player that asks | It would break every other player, and 0.5.0's. |
| Answer whoever asks | Anyone in radio range could read the car's clock. Answers go only where the video goes. |
| Guess as before when the car does not answer | That is the wrong answer itself. So cars must be upgraded before remote players. |
| A header extension for the deadline | 0.5.0's player drops packets that have one. |

## Wrong guesses

- We took timestamps for deadlines already. But they must rise, and a lost view was stamped 25 ms ahead, so the road after one could be stamped up to 26 ms past its deadline.
  Withholding that road would have cost H.264 a key frame. A lost view is now stamped with the present, and a timestamp's last two bits say that it is one.
  They also mark unverified video that is passed through, on which the car cannot draw.
- Deadlines went through the decoder as timestamps. An exact bound can move back, and a decoder may replace such a timestamp, so the player now keeps them beside it.
