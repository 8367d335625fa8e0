# AF_XDP as a second datapath

**Decision.** With `datapath = "xdp"`, a program on the link gives each uplink to its queue's ring, from which the workers sort it, and workers hand frames straight to the driver. The sockets stay behind it, and take whatever
only the kernel can receive or send. It is off by default, because it needs privileges and passes the firewall by. **No real card was tried:** every figure and test is on veth.

## The problem

The kernel is 60% of a worker on sockets, so [even a relay that did nothing itself](relay-datagram-cost.md) could not be twice as fast. A study had one worker on one queue, IPv4 with no checksum, and a gateway that never changed.

A worker now carries 1.8 times the repairs that it does on sockets. [The figures](whole-streams.md#the-figures-with-both-datapaths) miss the aim of twice coturn on one core.

## The choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| A card steers by addresses, and a stream has one worker. | Each queue has one ring, and whichever worker looks first sorts it into every worker's two trays. | Two of the kernel's rings for each worker on every queue came first, and were [slow to close](#wrong-guesses). A port for each worker changes the wire and every city file. A card's flow rules cannot be tested here. One reader for each queue that passes frames on adds a hop between cores and a wake-up. |
| How is the program made? | The relay writes its nearly 200 instructions as it starts, with an assembler of 80 lines, and makes four kinds of system call. | C and libbpf need clang in the build and libelf in the product, which is under the LGPL 3 or the GPL 2, for both architectures. Now the packages depend on nothing new. The program calls two helpers, and neither is kept for the GPL. |
| Where does a frame go? | The kernel is asked for each destination's route and each neighbour, and its news is read before each send. | Answering to the hardware address that a datagram came from ignores the routes. `bpf_fib_lookup` is kept for the GPL. |
| Neighbours that must be found or checked, fragments, narrow routes, a driver with no room | They go by the socket, which has [its own evidence](stamps-as-evidence.md). | ARP, neighbour discovery, fragments and a queue of our own would each have been written twice. |
| Zero copy | Never. | It does not tell which frames a driver dropped, and veth has none to test. |
| The kernel's stand-in for a driver's XDP | It is refused, as are bonds, bridges and VLANs. | It may be given several datagrams as one, and a link above another does not know of the lower one's drops. |

The kernel checks on a neighbour only while it sends there. So a stale one gets one datagram by the socket, which starts that check.

## Exact bills

`sendto` fails with `EBUSY` at a frame that the driver drops. The study counted those, but a bill must know which frame it was. The kernel's end of the ring says so, except when the dropped frame
was the call's first, so the rule takes the later of that end and one past our own. From memory of the kernel's source, before Linux 6.17 the end is not moved at a drop at all. There the relay sends one frame for each call.
It tells those kernels by a socket option that came with the same release. Both forms are tested on this kernel against the far end's count, with a third of the frames dropped. No older kernel was tried.

A frame for which the driver has no room stays in the ring, and cannot be taken back. After 20 ms the socket is closed, which drops it for sure.

## Frames have no time

The kernel that we work on refuses `bpf_xdp_adjust_meta`, so frames carry no time of arrival, and we do without one. A frame is dated when its worker first sees it, and an idle worker looks every 10 ms.
That date is never too early, so a reply never claims more time held than is true. If a worker has not looked for 20 ms, what it then finds carries that gap as a doubt, which counts toward being stale and toward a starved relay.
So the relay's own `hold_seconds` leaves out up to 0.3 ms on this datapath. The benchmark's hold is taken at the cars, and has it.

## Wrong guesses

- **`std::ranges::copy` is a `memcpy`.** With GCC 12 and a span, it was a loop over bytes, and at 6.9% of the process the largest item of the first profile. The checksum took 2.4%, and now uses vectors.
- **Sockets are cheap to close.** The kernel waits for every core at each one. With 14 workers and 16 queues a stop took 24 s on a busy machine, and with 3 and 4 it took 1.7 s. Each is now closed by a thread of its own, and the first stop takes 0.14 s.
  After a crash they are still closed one by one, and the process holds its port and its folder until then. So there are now 30 of them there, in place of 478. On a busy machine, in turn, the killed process was gone after 2.0, 1.9 and 0.6 s, against 6.2, 4.3 and 21.6.
  Threads with descriptors of their own would not have helped, since the rings' mappings hold the last reference. A second process that outlives the relay would, but a service manager may kill both.
  The price is that a frame for a sleeping worker may wait for its queue's worker to look, which takes up to 0.3 ms while that one is busy, and 10 ms while it is stalled. A busy worker never waits, since it sorts for itself.

One case of `test_bills` failed on AF_XDP, since it waits for sends to fail behind an unreachable route. For a socket that is bound to its link, as AF_XDP's must be, the kernel takes no notice of that route and seeks each car on the link.
On AF_XDP the case now waits until it does so, and the bills are exact. Five cases are skipped there, since they need the relay's queue, its loopback or a macvlan.
