# A full channel that serves more drivers

## The problem

In a jam of 33 cameras, views were blank for 73% of the time on 802.11p, and NR-V2X admitted 17 streams that then missed over half. Admission counted only the streams' claims, of four packets a frame each.
Resends stopped just where they were needed, and a driver who signalled waited 8 s like anyone else.

## The result

These are percent, under `sim`, on seeds 201 and 202, which were not used for tuning. A pair is cellular alone, and then both paths. "Before" is 0.7.0's product with
[true frames](true-frames.md) of its own encoder. "After" has the new tile format too, which halves true frames, so much of the gain is the codec's.

| scenario | figure | before | after | all missed, after | Mbps, before and after |
| --- | --- | --- | --- | --- | --- |
| `passing` | missed | 26.0, 13.3 | 15.6, 2.0 | | 1.4, 0.59 |
| `passing-nr` | missed | 16.6, 5.1 | 8.4, 2.5 | | 1.15, 0.58 |
| `jam` | blank | 73 | 30, 34 | 70, 66 (79 before) | 1.1, 0.28 |
| `jam` | missed of those sent | 19, 19 | 21.6, 4.9 | | |
| `jam` | beacons lost | 11.8, 12.0 | 12.6, 14.2 | | |
| `jam-nr` | blank | 52 | 3.1, 5.0 | 12, 11 (72 before) | 1.15, 0.54 |
| `jam-nr` | missed of those sent | 57, 57 | 11.3, 8.1 | | |
| `jam-dense`, seed 201 | beacons lost | 66 (the study's) | 25 | 97.5 | 1.1, 0.41 |
| `six-towns`, a real clip | missed | 42 (seed 1) | 2.0 | | 1.2, 1.05; PSNR 24.3 (seed 1), 27.9 dB |
| `nr-v2x`, seed 201 | missed | 8.1 (the study's) | 6.9 | | 3.6 after |
| `jam`, a third urgent | first picture, p90 | 9.6 s (the study's) | 0.32 s | 70.5 | 0.28 |

A lone stream on `real-street` misses 7.44% before and after (30 s, seed 201). The roads pay for their gain with less than half the bytes. Real clips and frames of fixed size were not run on the roads or in the jams.

## What each change gave

Commit a20f35ca has the changes behind switches. These runs are of seed 1, with the old encoder's sizes, so they show the channel's part alone. Resends and acknowledgements were not measured each by itself.

| change | scenario | without | with |
| --- | --- | --- | --- |
| half the frame rate | `jam`: blank, and all missed | 66.5, 73.5 | 51.6, 80.8 |
| resends up to a load of 95%, in place of 85% | `jam`: missed of those sent | 16.2 | 11.7, and 13.4 at 105% |
| reservations of whole hundreds of ms | `jam-nr`: blank | 42.9 | 33.2, and 39.6 if only for frames of one block |
| a total load of 90%, in place of 97% | `jam`: missed of those sent, and beacons lost | 38.2, 16.3 | 28.8, 13.0 |
| everything | `passing`: missed (before: seeds 201 and 202) | 26.0, 13.3 | 16.9, 1.0 |
| everything | six generated towns: missed | 40.7 | 9.7 |

On `passing-nr`, cellular repair now helps: 10.6% are missed with it, and 11.7% without.

## Decisions, and wrong guesses

- **Halving saves a quarter, and not half.** The reference is then two pictures old. It lowers blank time and raises missed frames, so a stream first goes to one packet a frame, and halves only if that saves 30% of its airtime.
- **On NR-V2X halving did harm.** It pushes a frame over its reserved block, and the rest goes unannounced. With the old sizes, all missed frames were 72 to 75% with it, and 56% without. Admitting fewer streams did not help there: about 40% of those sent were missed at total loads of 45 and 60%.
- **A waiting stream learnt its size from key frames** that it never sent, and claimed twice its need. Only frames of a stream that has begun count now.
- **A blackout passed for foreign load,** and streams skipped pictures for seconds after it. A deaf car now keeps its last figure, and a clear fall is followed at once.
- **The study took distant streams for foreign load, and made drivers wait on an open road.** They still count, but a place is now a third of its size, and nobody waited in `passing`.
- **A free place would cost a jam a twentieth of its views.** A standing car's view gives way at once, so none is kept while there is such a view.
- **Rarer offers and feedback** gained nothing on 802.11p, and two points on NR-V2X in one seed. They were left out.
- **Four more bytes in an offer** moved lone streams' timing, and with it two fault tests. The new fields are now absent unless they say something.
- With the gauge always on, fewer requests under `crowding` would make cellular alone miss less than both paths (6.7 against 7.4%). That is a gain still to take, once resends do as well there.

## Joins that made a key frame late

Seed 97 of the fault search broke `stream_did_not_start`. We first suspected admission, since 94% of its frames wait, but its channel has room for only one stream of 6 Mbps. That stream's key frames take 45 to 47 ms.
The ten viewers of the five other streams renew their joins every 3 s, and each chose a gap beforehand, at most 25 ms ahead. They all fell into one key frame, which was whole after 48.8 ms, too late to be shown safely.
A join for a waiting stream now looks for its gap when it is due, and waits up to 200 ms for one, unless the view is urgent. That frame is then shown after 47.1 ms. The checker's rule is [meant to be this strict](bugs/checker-late-key-frames-and-starved-streams.md), and stays.
Over 30 s of seed 1, `passing` misses 13.98% as before, and `jam` 69.0% in place of 69.3%. Key frames this near the deadline are still lost to any small delay.

## A car's limit

The text of EN 302 571 could not be had. Its formula is taken from open source code that cites clause 4.2.10.2 of V2.1.1. At 3%, `passing` on seed 201 missed 55% (47 points of them skipped), was blank for 4.9% and lost 7.5% of beacons, at 0.28 Mbps.
That run cut five frames short at the limit, it seems, which the checker took for frames withheld. Frames are since begun only with room for three, and the first 40 s of that seed then kept every promise.

That was not the whole cause. A stream spent its second's share early, and then fell silent for over 200 ms, which ended it. Its viewers had to join again, and that broke `direct_video_interrupted`.
A stream now skips a picture whenever it is 40 ms ahead of an even pace. Two streams of twice the median detail were blank for 6.5% of the time, and are now for 1.6%. `passing` went from 3.8 to 2.2%, and kept every promise.

In `jam` at 3%, three senders could not even say that they waited. Their limit had fallen, and was held against all that they had sent in the second before. The rule is a pause after each datagram,
so each now counts by the share that held when it was sent.

Viewers count only the pictures that half rate skips, so the sender counts the rest for the ledger. It also no longer answers each request for a picture that it skipped, which took a tenth of its air.
A scene of twice the median detail needs the whole limit at 7.5 frames a second, so a key frame is still dropped now and then. More headroom and longer gaps did not help.

A second search did not find the standard's text either. It found the same formula, the 3% and the 25 ms in one more reading of another program's source.

## Telling a viewer to wait

In 40 s of `jam`, 86 viewers had to wait. Half heard so within 0.02 s of asking, and 95% within 0.21 s. Two took 1.1 and 1.6 s, which we did not trace.
A stream that is only in doubt still hesitates for up to 600 ms. At 450 ms, a car that had just started jumped the queue, because a waiting stream's offers are 480 ms apart.

## What stands in the way

In `jam` 14% of video packets were lost on seed 1, and the cap at 0.28 Mbps refuses most repairs: 2,264 of the 3,600 sent frames that were missed. Beacons collide with about 20 video packets a second, whatever the turns do.
Fewer streams would meet the limits on beacons and misses, and miss the one on blank time. In `jam-nr`, two or three viewers in each run still go without rescues, which breaks promise 5.
[Complaints](complaints.md) and [colliding reservations](colliding-reservations.md) take both up.
