# Judging a full channel

## The problem

The [check from outside](outside-check-0.8.0.md#the-checker-and-the-models) found the checker's "full channel" looser than 0.7.0's, and less independent of the product.

## The rule now

| what was loose | now |
| --- | --- |
| Other traffic was the highest that any car within 500 m had in 4 s. | It is the car's own, over the last second's running means. |
| The product's threshold of 93% decided alone. | Other traffic excuses a wait only while the real load at the car, with one more stream, passes `channel_share`. That load is its busy time and a mean wait for each datagram that it sent or decoded, so no claim enters it. |
| A stream within 500 m counted in full, and again as other traffic if it was not decoded. | It counts within 200 m, or if the car's convoy has decoded it in the last 3 s. |
| A real clip's claim was believed up to whatever it sent. | No claim counts for over four packets a frame, as in 0.7.0, or for more than its stream sent. A generated scene's is also held to its true size. |
| Places went by the mean stream. | A wait is bounded by places of the smallest, as in 0.7.0. Overfilling still goes by the mean, which is stricter. |
| No skip was judged under a car's limit. | They are judged unless the stream takes 40% of that limit, or the channel is busy enough for the limit to fall. |
| No rule kept frames of one packet to a full channel. | `one_packet_though_channel_had_room` does. |

One case is looser than in 0.7.0, on purpose: a stream beyond 500 m counts if it is really decoded. That was a known false alarm.
Skips that the encoder makes by itself are still not judged here, since a slow computer or a thin stream may cause them. They count as missed.

## What the stricter rule found

Generated frames that shrink kept it at once. Frames of fixed size did not.

- On the road, streams began where their own car had no room, since they went by their neighbours' median. That median is now held within 3 points of the car's own measure.
- The checker was slow to see that traffic had ended, so its bound for beginning now follows a fall at once.
- In `jam-nr`, 29 streams "waited with room" while 45% of packets were lost. Blocks that collide are sensed as one, so the busy ratio understates the load. With slots, the real load is therefore compared with 50%.

About one stream in a run of the fixed road still waits where the checker sees room. That is untraced.

## What we learnt

The product calls `jam` full at 93% by its own reckoning, but the real load is then about 75%, at a busy ratio of 46%. Its claims have an allowance for short messages, which the measured load holds as well.
We left that margin in the product, since beacons are at their limit already. It is why the real load is compared with `channel_share`, and not with 93%.
