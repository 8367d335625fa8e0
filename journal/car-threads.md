# A frame does not wait for another thread

**Decision.** Each piece of a car's state belongs to one event loop. Other threads send it commands. On a frame's way, a thread that finds
the loop waiting does the loop's work itself. Only the hop from the radio to the decoder is left.

**Status.** It stands. [A later entry](sensor-to-screen.md) has today's times.

## The problem

A frame crossed threads five times: to the network's loop and back to ask what to encode, there again with each tile, from the receiver's
loop to its view, and from the view to the raw output. Waking a thread on an idle core takes only 22 µs, so this looked cheap. The benchmark
of real cars showed otherwise. With two cores to a car, Linux wakes the network's thread on the encoder's own core, where it waits until the
encoder has finished. The tiles that were meant to overlap with the encoding left after it.

## The options

| option | result |
| --- | --- |
| encode on the network's thread, a tile at a time | Requests wait behind each tile, and the library's caller must wait for another thread. The lab's car does this, and loses 0.25 ms. Not built |
| keep the other thread spinning during a frame | It takes a fifth of a core, and does not help when both share one. Not built |
| a lock around the core | Every caller would have to know of it, and of the loop's timers. Not built |
| **the caller stands in for a waiting loop** (`EventLoop::dispatch`) | The loop holds one lock except while it waits. A caller that gets it does the work and sets the timer. Otherwise it posts. 15 lines |

The state is still used by one thread at a time, in the order of the commands. HTTP and the library's other calls always post, since a caller
that lost its core would hold up the loop.

These are from `bench/real_cars/drive.py`, with a highway clip, one receiver, two cores to a car, and 10 s a run. The machine was idle
before, and busy after:

| ms | before | after |
| --- | --- | --- |
| the camera's buffer is ready, to the first packet | 5.2 | 1.8 |
| to the last packet | 7.6 | 5.8 |
| the last repair arrives, to the picture's last byte out of the pipe | 3.1 | 1.5 to 2.0 |

## The raw output

Timed alone, from `show()` to the reader's last byte, at 720p on two cores:

| µs | median | ninth decile |
| --- | --- | --- |
| through a thread of its own, as before | 420 | 1,200 |
| **written by the view, into huge pages** | 330 | 420 |
| the same, in parts that the reader takes while the rest is copied (fb77dd9) | 300 | 410 |
| the limit: a copy in and a copy out, at 12 GB/s | 230 | |

- Fresh pages cost 600 µs to map and 280 to unmap, on the cores that decode and read. One huge page costs 100 and 60. Pages are never used
  twice, because a reader that splices may still hold them.
- Copying in parts needed a second way through the output for 30 µs, and was taken out.
- A wrong turn: GCC 12 makes a byte loop of `std::ranges::copy` from constant bytes. It took 1.1 ms a picture, and only timing each stage showed it.

## The hop that stays

From the network's loop to the view takes 24 µs at the median, which is worth 0.01 points. Removing it would put the decoder, and a library
user's callbacks, on the thread that must notice losses, and the view could no longer blank when that thread is stuck. The harm was the
other way round: the network's thread woke behind the decoder, and asked for losses late. It now asks for the shortest slice, so from
Linux 6.12 it takes the core as it wakes.

## One owner

`src/node/car` had nine mutexes. One is left, with which the library's callers take turns at the encoder, and the loop never takes it. The
follower had a thread only because ending a watch waited for the view's thread. A view now outlasts its watches, so the follower is a task
of the loop. `make races` runs what has threads under ThreadSanitizer.
