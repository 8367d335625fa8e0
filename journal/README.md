# Journal

One file for each key decision: the problem, the options with their numbers, and what lost. Each opens with its decision, and says whether that
still stands. Figures here are those of their day; the current ones are in the [benchmarks](../docs/benchmarks.md).

## Decisions that stand

### Repair

- [The main job, and the number that matters](main-job.md)
- [The sender is the sole authority](sender-authority.md)
- [Loss detection](loss-detection.md)
- [When to ask: a cost in frames, stalls, and telling a burst from a fade](when-to-ask.md)
- [Which frames to buy](pricing.md) (in part)
- [Pricing by the risk of running dry](market.md)
- [Frames that shrink to what can be repaired](small-frames.md) (in part)
- [One price for repairs and for small frames](one-price.md)
- [Learning from what became of repairs](journeys.md)
- [One relay for each stream, and one state machine](repair-path.md) (in part)
- [How cellular bytes are counted](cellular-bytes.md)
- [What feedback and resends cost in airtime](airtime.md) (in part)
- [A crowded cell](overload.md)
- [Proving the path in rounds](rounds.md) (in part)
- [Frames in pieces: overlapping the encoder, the radio and the decoder](pieces.md)
- [How few frames a real car could miss](roofline.md)
- [Why adaptive streams froze for longer](freezes.md) (in part)
- [Taking turns on a shared channel](taking-turns.md) (in part)
- [A busy street: repair among other streams](busy-street.md)
- [A fair queue for a full channel](fair-queue.md)
- [One resend for each request](one-resend.md)
- [Trusting a shared clock, and how far](shared-clock.md)
- [A least rate, and a simple sender](simple-sender.md)
- [Modems that sleep](sleeping-modems.md)

### Ledger

- [The ledger: our own replication, and not an existing store](ledger-replication.md)
- [Who speaks for a site, and what a query may give](ledger-incarnations.md)
- [Missing sites, failure domains, and 256 shards at 600 sites](ledger-sites.md)
- [The ledger's store: a log inside SQLite, and sharing a core with repairs](ledger-store.md)
- [Closing a day without a new protocol between relays](ledger-closing.md) (in part)
- [Format 2, damage, and a full disk](ledger-format-2.md)
- [Counts that must not die with a relay, and what the ledger's traffic costs](usage-outbox.md)
- [Whose clock dates a byte](usage-dates.md) (in part)
- [Recovering without a site, when that may lose entries](recovery-past-the-cover.md)
- [A bill that does not fit in memory](streaming-bills.md)
- [Keeping every leg](ledger-every-leg.md)

### Security

- [Only the sender can make a frame, and a recorded join is worth nothing](frame-tags.md)
- [Whole frames that were not shown, and the first frame](whole-frames.md)
- [Sealing datagrams: which GCM](sealing.md)
- [Revocation and rotation: one signed chain of small records](revocation.md)
- [Renewing 40,000 credentials](renewals.md)
- [Showing that outsiders change nothing, and fuzzing behind the authentication](security-tests.md)
- [Forged handshakes between relays](forged-handshakes.md)

### Video

- [The codec](codec.md) (in part)
- [A car's own encoder and decoder](own-codec.md)
- [H.264 over RTP, passed through](pass-through.md) (in part)
- [The way in from a camera](cameras.md)
- [Damage inside a camera, untidy cameras, and time on the way in](camera-damage.md)
- [Telling a camera's slip from its lag](capture-clock.md)
- [Tiles, and a window in place of lower resolutions](tiles.md) (in part)
- [VP8 of our own](own-vp8.md)
- [Small frames show the whole road](graded-pictures.md)
- [A camera's H.264 is encoded again by default](h264-cameras.md)
- [A clock that nothing adjusts](slewed-clocks.md)

### Processes

- [Radios, modems and HTTP clients that misbehave](radios-and-modems.md)
- [Which car is ahead](car-ahead.md) (in part)
- [Carriers' files, and the list of sites](operators-files.md)
- [The event loop: Asio, or epoll by hand](event-loop.md)
- [The processes around the cores](processes.md) (in part)
- [What limits a relay's core](relay-capacity.md)
- [Turned cars, hung sources and stated accuracy](car-ahead-believed.md)
- [A real car's computer: pipes, players, logs, disks and links that fail](car-computer.md)
- [A frame does not wait for another thread](car-threads.md)
- [The driver's record, and gpsd](driver-record.md)

### Lab

- [Link models: functions of seed, link and time](link-models.md)
- [Contention in the lab](channel-model.md)
- [Proving turns on a model that we did not write](ns3-bridge.md)
- [The simulator: exact on any number of threads, and bound by memory](simulator.md)
- [The checker and its records](checker.md)
- [Judging small frames, hopeless paths and watched streams](judging-small-frames.md)
- [The random fault search](fault-search.md)
- [Comparing with GStreamer and SRT](peers.md)
- [Running scenarios in real time](real-time-runs.md)
- [The demo](demo.md)
- [CI: a race in the demo, and two passes at once](ci.md)
- [The check from outside](outside-check.md)
- [The switches that are off by default](switches.md)
- [Unsqueezing the manual and the comments](manual-0.3.0.md)
- [Seeing a busy street truly](seeing-the-street.md)
- [The upgrade from 0.3.0](upgrade-0.4.0.md)

## Decisions that were replaced

- [Staying attached: heartbeats, probes, the search for a relay, and credit](staying-attached.md), replaced by [one relay for each stream](repair-path.md)
- [A try at a relay is cheap](cheap-tries.md), replaced by [rounds](rounds.md), and then by [the simple sender](simple-sender.md)
- [Downlinks that no car saw](ledger-completeness.md), replaced by [the outbox](usage-outbox.md)
- [Tallies: telling late bytes from repeats for ever](ledger-tallies.md), replaced by [keeping every leg](ledger-every-leg.md)
- [Seals: dropping only the legs that are finished](ledger-seals.md), replaced by [keeping every leg](ledger-every-leg.md)
- [Real frames of one packet](one-packet-frames.md), replaced by [a window](tiles.md), and then by [graded frames](graded-pictures.md)
- [What a screen gets of a narrow frame](narrow-outputs.md), replaced by [graded frames](graded-pictures.md)

## Reviews and checks

- [An independent reading: what the code assumes, and which tests were loosened](independent-reading.md)
- [A second reading: everything after b64ca6a](second-reading.md)
- [An independent audit: the set-asides, the changed tests, closing and attaching](independent-audit.md)
- [The check from outside, for 0.3.0](outside-check-0.3.0.md)
- [An independent design review](design-review.md)
- [The review of 0.3.0](review-0.3.0.md)
- [The design review of 0.4.0](design-review-0.4.0.md)
- [The check from outside, for 0.4.0](outside-check-0.4.0.md)
- [The review of 0.4.0's rules and tests](review-0.4.0.md)
- [The review of the tests that changed since 0.4.0](review-of-replaced-tests.md)
- [The second review of the tests that changed since 0.4.0](review-of-replaced-tests-2.md)
- [The third review of the tests that changed since 0.4.0](review-of-replaced-tests-3.md)
- [The fourth review of the tests that changed since 0.4.0](review-of-replaced-tests-4.md)
- [The fifth review of the tests that changed since 0.4.0](review-of-replaced-tests-5.md)

## Results and studies

- [The milliseconds that are left](milliseconds-left.md)
- [Missed frames with real video](real-video.md)
- [What would break at ten times the city](ten-times-the-city.md)
- [The city on separate machines](separate-machines.md)
- [The upgrade to 0.2.0, and a pilot's first day](upgrade.md)
- [0.3.0 against 0.2.0 and the baseline](results-0.3.0.md)
- [The results of 0.2.0, against its targets and against 6ff8630](results-0.2.0.md)
- [The baseline](baseline.md)
- [The upgrade from 0.2.0](upgrade-0.3.0.md)
- [0.4.0 against its targets, 0.3.0 and the baseline](results-0.4.0.md)
- [The last fault search of 0.4.0](search-0.4.0.md)
- [The checks of 0.5.0](checks-0.5.0.md)

## Bugs

Each bug has an entry in [bugs/](bugs/README.md).
