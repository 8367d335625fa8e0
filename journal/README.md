# Journal

One file for each key decision: the problem, the options with their numbers, and what lost. Each opens with its decision, and says whether that
still stands. Figures here are those of their day; the current ones are in the [benchmarks](../docs/benchmarks.md).

These are the decisions that stand, at least in part. [Replaced decisions, reviews and results](reviews-and-results.md) and [bugs](bugs/README.md) have indexes of their own.

Each part's figures against its limits at 0.8.0, and what stands in the way: [the air](air-at-0.8.0.md), [the street](street-at-0.8.0.md), [the relay](relay-at-0.8.0.md), [the ledger](ledger-at-0.8.0.md), [its history](history-at-0.8.0.md), [operating](operate-at-0.8.0.md), [corners](corner-at-0.8.0.md) and [the codec](codec-at-0.8.0.md).

## Repair

- **The job:** [where the time goes](where-the-time-goes.md), [again](where-the-time-goes-again.md), and [at 0.8.0](where-the-time-goes-at-0.8.0.md); [the number that matters](main-job.md); [the sender decides](sender-authority.md); [the fewest frames that could be missed](roofline.md).
- **Finding a loss:** [loss detection](loss-detection.md); [when to ask](when-to-ask.md); [one resend for each request](one-resend.md); [one scheduler for both paths](both-paths.md); [airtime](airtime.md).
- **Buying a repair:** [which frames](pricing.md); [the price](market.md); [small frames](small-frames.md); [one price for both](one-price.md); [the price in a burst](freezes.md); [learning from repairs](journeys.md); [a least rate](simple-sender.md); [narrow streams](narrow-rescues.md); [smaller while it pays](smaller-while-it-pays.md); [long shots](long-shots.md).
- **The path:** [two relays for each receiver](two-relays.md), in place of [one for each stream](repair-path.md); [rationed tries](rationed-tries.md); [failovers at the least rate](thin-failovers.md); [a state for each relay](relay-states.md); [clocks in doubt](clocks-in-doubt.md); [no second modem](two-modems.md); [rounds](rounds.md); [a crowded cell](overload.md); [each cell apart](cells-apart.md); [modems that sleep](sleeping-modems.md).
- **The channel:** [taking turns](taking-turns.md); [a busy street](busy-street.md); [a fair queue](fair-queue.md); [whole claims](queue-of-claims.md); [short streams](short-streams.md); [joining](joining-step-by-step.md); [measured rates](measured-rates.md); [a radio with slots](nr-v2x.md); [true frames](true-frames.md); [a full channel](full-channel.md); [complaints](complaints.md); [colliding reservations](colliding-reservations.md); [judging a full channel](judging-a-full-channel.md); [admitting by true size](admitting-by-true-size.md); [paced repairs](paced-repairs.md); [stalled cars](stalled-cars.md).
- **Clocks:** [a shared clock](shared-clock.md); [a clock that nothing adjusts](slewed-clocks.md).

## Ledger

- **Counting:** [cellular bytes](cellular-bytes.md); [counting on evidence](counting-on-evidence.md); [queues that drop late](queues-that-drop-late.md); [transmit stamps](stamps-as-evidence.md); [second counts](second-counts.md); [keeping a count until it is saved](counts-until-saved.md); [the last wrong bills](last-wrong-bills.md), and [a second look at them](bills-that-stayed.md); [counts that only one car had](tries-and-bursts.md); [seats and greetings](seats-and-greetings.md); [measured figures](measured-figures.md); [evidence that was there](evidence-that-was-there.md); [the outbox](usage-outbox.md), [its pace](outbox-pace.md) and [its shelf](outbox-shelf.md); [whose clock dates a byte](usage-dates.md); [one view of each queue](one-view-of-each-queue.md); [short bills](short-bills.md).
- **Replication:** [our own and not a store](ledger-replication.md); [who speaks for a site](ledger-incarnations.md); [sites and shards](ledger-sites.md); [epochs and healing](ledger-epochs.md); [founders](ledger-founders.md); [metros](metros.md); [old relays and new disks](old-relays-and-new-disks.md); [failed syncs](failed-syncs.md); [ended epochs](ledger-ended-epochs.md); [three homes and missed ends](three-homes-and-missed-ends.md); [the fleet's mark](fleet-mark.md); [one verdict](one-verdict.md).
- **Lost disks:** [moving history](moving-history.md); [past the cover](recovery-past-the-cover.md); [no clock dates a loss](losses-without-clocks.md); [stamps](ledger-stamps.md).
- **The store:** [a log inside SQLite](ledger-store.md); [live entries](live-entries.md); [sorted runs](sorted-runs.md); [numbered keys](numbered-keys.md); [bills at a cut](bills-at-a-cut.md); [400,000 cars on separate machines](whole-fleet.md); [moves and fibers](moves-and-fibers.md); [damage and full disks](ledger-format-2.md); [keeping every leg](ledger-every-leg.md).
- **Bills:** [closing a day](ledger-closing.md); [a closed day as a file](day-files.md), and [its first design](day-files-first-design.md), with erasure; [large bills](streaming-bills.md); [carriers' files](operators-files.md); [rows that are no records](rows-that-are-no-records.md).

## Security

- **Frames and datagrams:** [only the sender makes a frame](frame-tags.md); [the first frame](whole-frames.md); [sealing](sealing.md); [keys without tables](keys-without-tables.md); [cars that outsiders cannot follow](veil.md); [forged handshakes](forged-handshakes.md); [testing it](security-tests.md).
- **Keys:** [revocations stand alone](revocations-stand-alone.md); [retired keys](retired-keys.md); [delivery](delivery.md); [asking at the start](asking-at-the-start.md); [merging at every visit](merging-at-every-visit.md); [thin streams ask too](thin-streams-ask.md); [renewals](renewals.md); [the signed city file and readers](signed-city-and-readers.md); [refusing old cars](old-cars.md); [asking for news](asking-for-news.md); [what an edition follows](what-an-edition-follows.md).

## Operating

- **The bill and the pager:** [monthly limits](monthly-limits.md); [alerts that fire](alerts-that-fire.md); [the console](console.md); [telling a buyer what it costs](planning.md).

## Video

- **Cameras:** [the way in](cameras.md); [evidence of life](liveness.md); [replays](replays.md); [footage that nothing was tuned on](held-out-cameras.md); [reports that understate](understated-reports.md); [what is refused](camera-refusals.md); [damage](camera-damage.md); [slip or lag](capture-clock.md); [passing H.264 through](pass-through.md); [encoding it again](h264-cameras.md); [sensors' counts](sensor-counts.md); [gates at the screens](gates-at-the-screens.md); [noise and print](noise-and-print.md).
- **The codec:** [which codec](codec.md); [our own VP8](own-vp8.md); [a tile format of our own](own-format.md); [levels all at once](levels-at-once.md); [a step for each row](row-pace.md); [a frame's ceiling](hard-ceiling.md); [a filter that calms ripples](calm-filter.md); [small things stay in sight](small-things.md); [what sets the smallest frame](one-level-at-a-time.md); [tiles](tiles.md); [pieces](pieces.md); [small frames show the whole road](graded-pictures.md); [a car's own codec](own-codec.md).
- **Displays:** [the display checks last](display-checks-last.md); [a screen that does not flash](flashes.md); [from sensor to screen](sensor-to-screen.md); [what a viewer can know](viewers-evidence.md); [video that nothing would label](unlabelled-video.md); [the player asks the time](player-asks-the-time.md); [the driver's record](driver-record.md).
- **In the car:** [GStreamer's elements](gstreamer-elements.md); [one owner of a picture's age](one-age.md); [time without a view](time-of-a-view.md); [what an overlay needs](frame-annex.md).
- **The car ahead:** [which car](car-ahead.md); [when to believe it](car-ahead-believed.md); [GNSS time](gnss-time.md); [blind corners](blind-corners.md); [dead ends and ordinary fixes](dead-ends.md); [corners in the lab](corners-in-the-lab.md).

## Processes

- **Structure:** [around the cores](processes.md); [the event loop](event-loop.md); [a car's threads](car-threads.md); [what limits a relay](relay-capacity.md); [a relay's workers](relay-workers.md); [shedding whole streams](whole-streams.md); [a lobby for crowds](crowds-at-the-door.md); [the door at the peak](door-at-the-peak.md); [what a datagram costs](relay-datagram-cost.md); [AF_XDP](af-xdp.md); [frames at one relay](frames-at-one-relay.md); [switches that are off](switches.md).
- **Hardware:** [radios and modems](radios-and-modems.md); [named links](named-links.md); [a car's computer](car-computer.md).

## Lab

- **Models:** [links](link-models.md); [contention](channel-model.md); [ns-3](ns3-bridge.md); [a busy street](seeing-the-street.md).
- **Running:** [the simulator](simulator.md); [real time](real-time-runs.md); [the fault search](fault-search.md); [a metro's load](metro-load.md), and [a metro that loses a relay](metro-failover.md); [GStreamer and SRT](peers.md), and [real cars beside them](real-cars-beside-peers.md); [on the hard streets](real-cars-on-hard-streets.md); [the demo](demo.md).
- **Checking:** [the checker](checker.md); [small frames](judging-small-frames.md); [from outside](outside-check.md), and [again for 0.8.0](outside-check-0.8.0.md); [upgrades](upgrade-0.4.0.md), and [that from 0.5.0](upgrade-0.6.0.md); [CI](ci.md), and [its gate](ci-gate.md); [one wire](one-wire.md); [an archive and an image](portable.md); [tests that pinned a seed](pinned-seeds.md); [awake cores, and a lock](awake-cores.md); [the manual](manual-0.3.0.md), and [halving it](short-manual.md).
