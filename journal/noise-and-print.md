# Measuring what noise and print could explain

This changes parts of [live only on evidence](liveness.md) and [replays](replays.md).

**The problem.** Heavy noise, print on lines that lie apart, and blends of old pictures all passed for life. `bench/liveness/measure.py` had none of the first two, so it now adds three cameras to each scene:
one behind a link with noise of 5 to 18 levels, one with two to eight lines of print in nearly a quarter of its rows, and one that blends and shuffles.

The rules were tuned on seeds 201 to 203: 224 cameras on a highway, a city freeway, a freeway at dusk and an unlit road. Each picture's cells were stored and given to the real judge, with the encoder's true bits.
Healthy pictures below are those of cameras of 2 Mbps or more. All the figures here are from footage that was tuned on. [Held-out figures](held-out-cameras.md) came later.

## Noise

| what a change must exceed | stale ones live behind a noisy link | healthy ones withheld by day, with a quiet link | and dimmed |
| --- | ---: | ---: | ---: |
| before | 344 of 4,940 | 340 of 7,104 | 1,115 of 5,040 |
| 7.5 times the median change | 0 | 353 | 1,372 |
| **5.6 times the change that six in ten stay within** | 0 | 351 | 1,377 |
| 4.4 times that of seven in ten | 0 | 351 | 1,449 |
| 4.9 times that of seven in ten | 0 | 352 | 1,649 |

All but the first row have the rule for print too, which costs about 50 of the dimmed ones. Behind a noisy link a dimmed road now loses 91% of its healthy pictures, where it lost 66%. Those that passed were live by their noise.

The first entry had tried the median change, and lost 59% by day. That was the median of logarithms, which squeeze just the large changes that tell a road from noise. In grey levels, the thirteenth band's largest change was
4.4 to 6.6 times the median under noise alone, and seldom under 8 on a healthy road.

What lost:

- **Noise measured in one picture,** from a chequered pattern in each cell. It was our first guess. An encoder smooths that pattern away and keeps the cells' means, so on part of the set it stopped 3 of 69, and doubled the losses by day.
- **One measure for each picture,** against the one most like it. An encoder keeps the same noise over many pictures, so that pair has the least. It passed 227.
- **Seven in ten** withheld 4 of 70 pictures of a drawn scene whose lower half is all rough ground. The median would be fooled sooner by black bars.
- **The rule for every pair** withheld snow and other test patterns, which three tests caught. Pictures whose brightness is not correlated are no old scene under noise, so it leaves them alone.

A texture that fills the picture evenly changes as noise does. We saw that on a drawn one and took it for unreal, until a tester drew [a wooded lane](bugs/walrus-2-wooded-lane.md). That entry has the limit which both rules now have.

### Noise that starves an encoder

That rule passed none of the benchmark's pictures, and the finder's own case then still showed 118 of 450. Its noise had driven the encoder to its coarsest quantiser. Up to 97% of cells stayed exactly as they were,
and the rest jumped by 3 to 10 levels, so the typical change was none. We added 15 such cameras, with 1,104 stale pictures.

| a compressing camera's change must also exceed | stale ones live |
| --- | ---: |
| nothing, in 0.6.0 | 693 |
| nothing, with the rule above | 533 |
| 3 times the median of the changes that are over a level | 76 |
| 2.4 times the largest change in a typical one of 72 tiles, without the rule above | 15 |
| 2.4 times that of a typical tile among those that changed by a level | 0, but a drawn dim road was withheld |
| **2.2 times that of the tile three tenths up among all that changed, or 20 levels** | 0 |
| the same with 2 times | 13 |

The last two rows are of runs without a restart. The margin is small: at four tenths up, the drawn dim road lost 16 of 90 pictures. The rule withholds 115 more of the 5,040 dimmed pictures, and 96% of those behind a noisy link.
It costs none by day. Reading the quantiser from the stream would be surer, and is still not tried.

With that limit, the tuning sets pass none of 6,044 stale pictures behind a noisy link. They withhold 376 of 7,104 by day, 935 of 4,924 at night and 1,515 of 5,040 dimmed, where the old rules withheld 340, 876 and 1,115.

## Print

Counting only the strips that had a part in a band's change took 217 of 1,899 stale pictures to none. With 40 cells to a strip in place of 80, it saved 26 MB and withheld about 60 more of 25,000 healthy pictures.
A strip is quiet under a fifth of its band's loudest, less one level. A third, with no allowance for rounding, withheld a third more of the dimmed ones. Dropping the older count of bands gained little, and passed 6 blends where 3 had passed.

## A stuck buffer

One old picture raised a doubt for the next four, since the next seemed to jump from it. Now, if the next picture carries on from those before the old one, the old one is dropped from the sequence. That picture is still
judged in full. The test's ten stuck buffers cost 10 pictures in place of 42, or 16 with a share of 1.25 in place of 1.5.

## Blends of sketches

An outline is a sum of edges, so an echo can be measured on it too, more roughly. Memory was filled with 130,000 sketches of other clips, most of them shifted sideways. There are 3,600 stale pictures from blending cameras.

| a sketch's echo | live, from over two minutes ago | from before a restart | healthy ones withheld under a wiper, of 4,320 |
| --- | ---: | ---: | ---: |
| is not measured | 243 | 131 | 794 |
| raises a doubt at 0.7 | 73 | 64 | 886 |
| **and keeps it at 0.5** | 47 | 61 | 897 |
| raises it at 0.65, and keeps it at 0.5 | 22 | 24 | 1,163 |

With no wiper, none of 8,700 healthy pictures echoed over 0.6. A wiper comes again in every sketch, and an outline has no columns by which to discount it. Taking off the echo of the last five seconds,
or demanding a sudden rise, told the two apart no better. So the bug is smaller, and stays open.

Most of what still passed after a restart was the first picture or two that could be judged at all. So a run now begins in a doubt, which the least disorder or echo keeps. On seed 201's loops and shuffles, that took about 40 to 8.
The finder's case still showed three pictures in one run of two. A doubt that always lasts three pictures left 3 on that set, but a test demands those pictures of a healthy start.
So it lasts only if some sketch echoes by over 0.3, which costs such a start about five pictures. The case still failed in one run of two. At 0.15 it held three times, but that test failed.

## Under the sanitizers

The new rules made a sanitized sender too slow for 30 pictures a second, and `test_the_manuals_cameras_give_live_video_that_is_passed_through` failed there with frames 227 ms old. `perf` put nearly all of its time in `edges.cpp`.
That file is now built as the codec is: plain in the programs, and instrumented in the media's tests and the fuzzers. The test is unchanged. A slow computer in a car pays the same cost, and that was not measured.
