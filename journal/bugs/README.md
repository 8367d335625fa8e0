# Bugs

Each tells who found the bug, how it showed, its cause, its fix and its test. The name of its file has its id.

- [A relay still billed a few datagrams that its queue had dropped](old-drops-bill-a-dropped-datagram.md)
- [A car would not start on a kernel without transmit stamps](kernel-without-stamps.md)
- [An expected failure did not show on ARM64](draws-in-argument-order.md)
- [An empty machine passed for the disk that was written off](books-1-empty-machine-returns.md)
- [A repeated adjustment went unseen](books-2-repeat-unseen.md)
- [A restart hid a rolled-back disk](books-3-restart-hides-rollback.md)
- [One wrong clock dated a loss](books-4-wrong-clock-dates-a-loss.md)
- [A period's backup dropped its bill's doubt](books-5-backup-drops-doubt.md)
- [A later backup put an archived day back in doubt](books-6-old-day-stays-unsure.md)
- [With rough fixes, a car three lanes over stayed the car ahead](cabin-1-rough-fixes-keep-a-car.md)
- [Of a burst of held-up fixes, the oldest was believed](cabin-2-burst-of-fixes.md)
- [gpsd's late reports were taken for fresh](cabin-2-late-gpsd-reports.md)
- [With gpsd, the library aborted a program with over 1,024 files open](cabin-3-gpsd-aborts-a-large-host.md)
- [A program that changed its working folder lost its entries and its record](cabin-4-working-folder-loses-entries.md)
- [A slow overtake lost the view](cabin-5-slow-overtake.md)
- [The library's pictures were not shrunk](cabin-6-library-pictures-not-shrunk.md)
- [After the clock had been ahead, the film began with a false VIEW LOST](cabin-7-film-after-a-clock-step.md)
- [A global vehicle crashed the program at exit](cabin-8-global-vehicle-crashes.md)
- [A car with no positions was shown after we had passed it](cabin-9-lost-car-behind.md)
- [A slow disk kept more video than was asked for](cabin-10-slow-disk-keeps-too-much.md)
- [H.264 with long-term references was never kept, and a reason outlived its cause](cabin-12-record-of-long-term-h264.md)
- [Every picture was late if the SPS allowed reordering](cabin-13-player-holds-h264-frames.md)
- [sidelink-play's first H.264 pictures were old](cabin-14-player-starts-stale.md)
- [The cap broke across the gap of a viewer that was out of range](checker-1-gap-out-of-range.md)
- [A stream on a crowded channel neither started nor said that it waited](checker-4-endless-caution.md)
- [A late player never got H.264 from an encoder that follows our advice](clients-1-late-player-gets-no-h264.md)
- [sidelink-play showed damaged and old pictures](clients-2-player-shows-damage.md)
- [The record said that video was shown while no player got any](clients-3-shown-with-no-player.md)
- [`frames_shown` counted a picture or two that nobody took](clients-3b-one-frame-too-many.md)
- [An RTP output sent nothing until its first frame](clients-4-rtp-silent-at-first.md)
- [A picture stayed in the pipe after its deadline](clients-5-picture-outstays-its-deadline.md)
- [A refused switch stopped what the output showed](clients-6-refused-switch-blanks.md)
- [A viewer's VP8 decoder was given frames that built on another stream](clients-7-vp8-builds-on-another-stream.md)
- [Restarts erased the driver's record](clients-8-restarts-erase-the-record.md)
- [The advice called frames safe that had not been sent](clients-9-advice-calls-unsent-safe.md)
- [sidelink-play listened on every interface](clients-10-player-listens-everywhere.md)
- [A callback followed a stop that had returned](clients-11-callback-after-stop.md)
- [The film left out short gaps, and their words](clients-12-film-leaves-out-gaps.md)
- [Starting to stream reported success and started nothing](clients-13-start-starts-nothing.md)
- [A reader that was paced by its screen kept one road for seconds](clients-14-paced-reader-keeps-a-road.md)
- [A camera that did not answer stopped the API and SIGTERM](clients-15-hung-camera-stops-the-api.md)
- [The film said VIEW LOST for video that a full disk had not kept](clients-16-film-says-lost-after-full-disk.md)
- [The incident film said VIEW LOST for video that the driver had](port-9-film-says-lost.md)
- [Cars that could not show a stream kept its places, and bought repairs](clients-17-refused-viewers-keep-places.md)
- [A second program that was refused deleted the running car's video](clients-18-refused-program-deletes-video.md)
- [The view ahead was lost while that car was also watched by its number](clients-19-ahead-blank-while-watched.md)
- [New relays began an empty ledger among themselves](closing-1-new-relays-begin-anew.md)
- [Three empty disks of four began anew](closing-2-city-of-four.md)
- [A late site hid a loss, or made up one](closing-3-late-site.md)
- [One failed read threw a car's counts away](closing-4-one-failed-read.md)
- [A second of read errors stopped the ledger](closing-5-passing-read-errors.md)
- [Closing in order lowered a sure total](closing-6-undated-bytes-move.md)
- [A half-closed day gave sure bills](closing-7-half-closed.md)
- [One lost disk warned for good](closing-8-false-warning.md)
- [A flipped bit in the first page left a file unused](closing-9-header-bit.md)
- [A dead radio sent the whole stream over cellular](connectors-1-video-over-cellular.md)
- [A radio or modem that was reset never worked again](connectors-2-reset-interface.md)
- [Jitter in a camera's timestamps wore a lag away](connectors-3-jitter-wears-lag.md)
- [A lost PPS gave a second of wrong pictures](connectors-4-lost-pps.md)
- [A driver that went round four old buffers was shown as live](connectors-5-four-buffers.md)
- [After gpsd's computer lost power, the car never had a position again](connectors-6-gpsd-lost-for-good.md)
- [A silent gpsd or name server held up SIGTERM](connectors-7-gpsd-holds-up-the-exit.md)
- [A slip before the first report withheld video for good](connectors-8-slip-before-report.md)
- [Frames that ended in filler never reached the ffmpeg command](connectors-9-filler.md)
- [One garbled PPS stopped video for good](connectors-10-garbled-pps.md)
- [A second camera took the port, or ended the first one's video](connectors-11-second-camera.md)
- [A backlog without timestamps was shown as fresh](connectors-12-unstamped-backlog.md)
- [A named pipe was taken for a clip](connectors-13-live-pipe.md)
- [A hung RTSP camera blocked positions](connectors-14-hung-camera-blocks-positions.md)
- [A stalled ffmpeg, a retried password, a second SPS and a capital scheme](connectors-15-small-camera-faults.md)
- [Answers to uplinks that were held up broke the cap](core-1-late-answers.md)
- [Answers to uplinks that were held past midnight went under the day before](checker-5-held-past-midnight.md)
- [H.264 that lacked its last bytes was shown if ffmpeg decoded it](J11-last-bytes.md)
- [A thin stream had more than its rate](pictures-19-thin-stream-overshoots.md)
- [A server that makes up its reports hides its camera's lag](K3-made-up-reports.md)
- [A peer of 0.3.0 whose clock is slewed makes frames late](J7-slewed-peer.md)
- [Bytes that are altered inside a camera, and still decode, are shown](J11-altered-bytes.md)
- [A local camera whose delay is not declared is taken to need 20 ms](J14-undeclared-delay.md)
- [A faint road user can fade from a small frame](J19-faint-road-users.md)
- [H.265 with several slices and SAO has slightly wrong colours](J20-colours-at-slices.md)
- [H.265 with intra refresh cannot be joined](cabin-12c-h265-intra-refresh.md)
- [A camera that counts frames is withheld for good after a slip](J32-slip-that-no-report-shows.md)
- [A new seat was not told its car's headers](wheel-6-headers-not-told-again.md)
- [A relay that made every repair late was kept for good](core-2-late-relay-was-kept.md)
- [A relay took a longer route for a crowded cell](core-3-longer-route-taken-for-a-crowd.md)
- [A receiver that had driven out of radio range never left](core-4-distant-receivers-never-left.md)
- [After a slow spell, a receiver asked for nothing for 15 s](core-5-slow-spell-was-remembered.md)
- [On a thin uplink, hopeless repairs never stopped](core-6-hopeless-repairs-went-on.md)
- [A blind receiver's failover took 2.5 s](core-7-blind-receiver-failed-over-late.md)
- [One peer's long headers made later streams thin](core-8-remembered-headers.md)
- [`cars_max` counted sessions, closed ones too](core-9-cars-max-counted-sessions.md)
- [A relay was deaf once its interface had been made anew](crowd-1-deaf-relay.md)
- [One IPv6 site overbilled every IPv4 car](crowd-2-one-header-size.md)
- [After a reload to IPv6, everyone still counted IPv4 headers](crowd-3-reload-to-ipv6.md)
- [One IPv6 site took all IPv4 relays from a translated car](crowd-4-translator-and-ipv6.md)
- [Datagrams that never left were billed](crowd-5-silent-gateway.md)
- [What a car's own queue dropped was billed](crowd-6-queue-drops.md)
- [A relay that nobody heard said that it was ready](crowd-7-mute-relay.md)
- [A renumbered relay went on sending from its old address](crowd-8-renumbered-relay.md)
- [IP fragments were not counted](crowd-9-fragments.md)
- [A stopping relay never finished handing over](crowd-10-new-streams-on-a-stopping-relay.md)
- [Failover took 4.3 s when a receiver could not reach some relays](crowd-11-relays-that-a-receiver-misses.md)
- [Answers to attaches that could not be sent were billed](crowd-12-unsent-answers.md)
- [A city with both families never got ready](crowd-13-mixed-city.md)
- [A receiver that set its clock back, or a lag that stood, put the car behind ahead](dash-2-gpsd-clock-set-back.md)
- [A second camera's reports stopped the first one's video](dash-3-twins-reports.md)
- [An RTP output built on frames that had never left](dash-5-built-on-unsent-frames.md)
- [The demo's final bill vanished](demo-1-final-bill-vanished.md)
- [The page was wrong about whether the demo was finishing](demo-2-page-wrong-about-finishing.md)
- [The report reassured beside a broken promise](demo-3-reassurance-beside-a-broken-promise.md)
- [The report had two figures for what the direct link alone missed](demo-4-two-figures-for-the-direct-link.md)
- [The report understated how often the picture was reduced](demo-5-reduced-pictures-understated.md)
- [The report called a power cut a kill](demo-6-power-cut-called-a-kill.md)
- [A healthy camera on an unlit road was withheld as frozen](glass-1-dark-road-called-frozen.md)
- [A car that turned off was unwarned if its trail began ahead of us](glass-2-dog-leg.md)
- [Drift at a light was taken for a shunt](glass-3-drift-at-a-light.md)
- [A frozen uncompressed camera that printed a counter had no warning](glass-4-raw-camera-with-a-counter.md)
- [A frozen camera that printed a long line came back as live](link-8-a-line-of-print.md)
- [One flickering lamp, or a train, made a busy junction frozen](pane-1-one-lamp-hid-the-traffic.md)
- [On an unlit road at speed, the dashes were taken for print](frost-1-dashes-taken-for-print.md)
- [A block of print passed for dashes, and close dashes for print](quill-1-print-and-dashes.md)
- [Dashes that came close together were taken for print](quill-3-close-dashes.md)
- [Beside a flickering lamp, dashes were taken for print again](quill-7-dashes-beside-a-lamp.md)
- [People who crossed in front of a waiting car were taken for print](reed-1-people-taken-for-print.md)
- [Bright dashes at town speed were taken for print](reed-3-dashes-at-town-speed.md)
- [Print that changes over two pictures hides a freeze](fern-1-blended-print.md)
- [Before a slow camera, people who cross are still taken for print](fern-3-people-before-a-slow-camera.md)
- [Two counters that ticked ten times a second hid a freeze](pane-2-slow-counters.md)
- [A loop of over 32 pictures was taken for a recording, and shown as live](loop-1-long-loop-shown-as-live.md)
- [One stuck buffer put an old road in every fourth picture](glass-5-one-stuck-buffer.md)
- [After a quick restart of the car, sidelink-play showed no video for minutes](glass-6-player-blind-after-a-restart.md)
- [A starved encoder's refinements passed for movement](glass-7-refinements-pass-for-movement.md)
- [A compressing camera that looped its old buffers was shown as live](dash-1-compressed-loop.md)
- [An old buffer that came only now and then was shown every time](dash-6-occasional-old-buffer.md)
- [A healthy camera on an unlit road at town speed was withheld as frozen](dash-7-slow-night-road.md)
- [The player showed a backlog as live after its link had stalled](port-3-player-plays-a-backlog.md)
- [A player that started inside a backlog showed it as live](port-3-player-starts-in-a-backlog.md)
- [A pause in a draining backlog let the player show it](frost-3-pause-in-a-backlog.md)
- [A lost packet in a draining backlog let the player show it](reed-2-loss-in-a-backlog.md)
- [A slow key frame after a loss ended the player's wait in a backlog](fern-4-slow-key-frame-in-a-backlog.md)
- [A backlog still seems calm while it gains back a slow key frame](birch-4-backlog-still-seems-calm.md)
- [The player wore a standing delay away](quill-2-player-forgave-a-delay.md)
- [A player that started behind a link that delivers in batches showed nothing](quill-4-player-behind-batches.md)
- [A second output that began on the same car blanked the first](glass-8-second-output-blanks-the-first.md)
- [A bill that may be short exited 0](J1-doubtful-bills.md)
- [A displaced home reads as caught up while its former shards lack it](model-1-displaced-home.md)
- [A restart hid three rolled-back disks](desk-7-restart-after-a-rollback.md)
- [Two slow clocks hid a loss](desk-9-two-slow-clocks.md)
- [A doubt that had ended came back](desk-5-and-8-doubt-that-had-ended.md)
- [Bytes that are dated years ahead wait for their day](J5-days-in-the-future.md)
- [Relays that all restart without one site wait for a person](J30-waiting-for-a-person.md)
- [Link-time and profile-guided optimisation changed results](J33-results-changed-under-lto.md)
- [A bill that waited for an old archive exited 0](J2-earlier-releases.md)
- [Whoever sent to the `rtp` port was the camera, and any local program could drive the API](J23-strangers-at-the-port.md)
- [A car that was switched off with a stuck modem overbilled](J3-stuck-modem.md)
- [A recorded attach added to a car's bill on each day of its replay](J4-replayed-attach.md)
- [One host's forged tries pushed out real ones](J26-forged-tries.md)
- [A car that never reached a relay stopped counting frames](J6-frames-uncounted.md)
- [Narrow frames of 0.3.0 hid road users](J8-narrow-windows.md)
- [A frozen camera that compresses was shown for ever](J9-frozen-passed-through.md)
- [Two fields, one above the other, were shown as one picture](J12-stacked-fields.md)
- [Stale frames were shown until a camera's first report](J13-stale-until-first-report.md)
- [A reader that stalled inside a picture got a spliced one](J16-spliced-picture.md)
- [SQLite's log grew while queries overlapped](J28-log-growth.md)
- [Traces could fill the disk](J34-traces-fill-the-disk.md)
- [The cap breaks when a source goes dark](J35-dark-source.md)
- [A blind receiver that had spent its credit had no path](J37-blind-receiver-without-credit.md)
- [A stream that could not shrink started on a full channel](J41-fixed-stream-started-when-full.md)
- [A refused watch wrote "nothing has been shown yet"](J43-refused-watch-writes-a-line.md)
- [The checker left delivered bytes aside](J47-delivered-bytes-left-aside.md)
- [A receiver reported its lost uplinks too late after an outage](J47-lost-uplinks-reported-late.md)
- [Delivered bytes go unbilled when every count of them is lost](checker-2-every-count-lost.md)
- [The checker allowed 100 downlink bytes too many](J48-acknowledgement-in-advance.md)
- [The checker allowed what the promises do not](J49-checker-allowances.md)
- [The checker hardly demanded rescues](J50-rescues-hardly-demanded.md)
- [The failover's clock stood still in a handoff](J51-failover-clock-stopped.md)
- [Both checkers allowed 202 ms before a blank](J52-blank-after-202-ms.md)
- [The checker ended a stream for a silent viewer](J53-budget-allowances.md)
- [The checker believed a false "full" for 5 s](J54-channel-allowances.md)
- [A test counted the frames that a stalled camera skips](J59-roles-under-a-stall.md)
- [Pictures reached a waiting reader after 50 ms](K1-late-pictures-in-the-pipe.md)
- [One stale frame under a lying clock, and six that were missed](K2-stale-frame-under-a-lying-clock.md)
- [A queue that drained was taken for a slewed clock, and six frames were withheld](K2-draining-queue-taken-for-a-slew.md)
- [Frames were called fresh with no evidence](K3-lags-without-evidence.md)
- [A camera whose reports said nothing was told that it sent none](pane-4-reports-that-say-nothing.md)
- [A car that reversed or shunted was taken to face the wrong way](K4-reversing-and-shunting.md)
- [A car whose position source hangs while it stands is shown after it has left](K4-hung-at-a-standstill.md)
- [A leader whose position had expired was replaced by a car further on](J18-reckoned-past-us.md)
- [A bill was short when one end forgot and the other had no keys](K5-one-end-forgets.md)
- [Reports left out the bytes that only their car had counted](K5-reports-left-out-bytes.md)
- [A restarted receiver was barred by its earlier run](K6-restarted-receiver-was-barred.md)
- [Thin streams spent their rescues on handoffs](K7-thin-streams-followed-their-senders.md)
- [Failover took up to 4.7 s in a slow cell](K8-failover-in-a-slow-cell.md)
- [The checker misread one seed, and missed two kinds of fault](K10-checker-misread-and-missed.md)
- [A computer that was quick again kept reduced pictures for too long](K10-slow-return-to-full-pictures.md)
- [The library kept showing passed-through video of a car that had turned off](port-6-library-keeps-a-turned-car.md)
- [A failover waited for each of many slow neighbours](turn-1-many-slow-neighbours.md)
- [A large stream at the head of the queue was overtaken at every turn](turn-2-large-stream-overtaken.md)
- [A car among its own peers noticed neither a dead radio nor a slow one](port-7-own-address-among-peers.md)
- [A source with no floor had a negative sum to lend](K11-negative-lendable.md)
- [After a suspend, a camera whose stamps ran ahead was withheld for good](K14-stamps-ahead.md)
- [A slow decoder was blamed on the camera's clock](K15-slow-decoder.md)
- [A sender that was revoked before its stream began was shown without end](keys-1-revoked-before-it-began.md)
- [A rotation of the fleet's key shut a parked car out for good](keys-2-parked-car.md)
- [A finished rotation did not end a relay's old key](keys-3-finished-relay-key.md)
- [An interrupted key command left the fleet's folder half changed](keys-4-interrupted-commands.md)
- [`sign` gave revoked keys a new credential](keys-5-sign-revives.md)
- [A relay whose credential had expired kept its cars, and hid revocations](keys-6-expired-relay.md)
- [Viewers of a stream at the least rate could not pay for a record](keys-7-thin-viewers-learn-nothing.md)
- [After a rotation, the key commands refused the fleet's own members](keys-8-after-rotation.md)
- [An older copy of the city file let a revoked operator back in](keys-9-older-city-file.md)
- [After `renew`, forged handshakes delayed listed cars](keys-10-renewed-list-flood.md)
- [Two `keygen` at once, and many reloads before a stop](keys-11-keygen-and-reloads.md)
- [A relay whose data disk hung took no more reloads](badge-1-hung-disk-stops-reloads.md)
- [A car refused a key file from a fleet key that it had learnt](badge-2-key-file-from-a-learnt-key.md)
- [Cars that missed a rotation which 0.4.0 had begun were not listed](badge-3-rotation-begun-by-0.4.0.md)
- [An interrupted `renew .` changed some key files and not the list](badge-4-interrupted-renewal-of-key-files.md)
- [A user whose first group was the car's was refused by the local API](badge-5-first-group.md)
- [A relay that had taken a forked chain refused every later revocation](badge-6-forked-chain-kept-for-good.md)
- [`status` called a relay whose credential had lapsed a stranger](badge-7-lapsed-relay-called-a-stranger.md)
- [A reload that could not read the renewal put a void credential back](badge-8-reload-drops-a-good-credential.md)
- [A relay whose disk hung did not stop](badge-lead-relay-stop-waits-for-its-disk.md)
- [Sound parked cars were listed as void after an upgrade](latch-1-sound-cars-called-void.md)
- [One key file that could not be written jammed the fleet's folder](latch-2-link-jams-the-fleets-folder.md)
- [The cure for a forked chain left cars on the other one](latch-3-cars-on-the-other-chain.md)
- [The cure for a forked chain failed if it took one command](latch-4-fork-mended-in-one-command.md)
- [Relays could leave the chain that every car was on](latch-8-relays-left-their-cars-chain.md)
- [`revoke` could void nothing, and say that it had](ember-5-revocation-that-voided-nothing.md)
- [The cure for a forked chain fails if one chain has a key's rotation](ember-6-fork-with-a-rotation.md)
- [One failed read of its renewal kept a car from starting](pane-5-one-failed-read-of-the-renewal.md)
- [A client that did not wait for its answers was refused in silence](pane-6-client-that-does-not-wait.md)
- [The record's files had changed with no upgrade step](pane-7-record-formats-without-a-step.md)
- [The examples were taken for frozen cameras](pane-8-examples-repeat-their-pictures.md)
- [A paced reader could miss VIEW LOST at every refresh](proof-1-paced-reader-finds-the-pipe-empty.md)
- [`reconcile` still added next month's rows unasked](chest-3-dates-in-other-forms.md)
- [`reconcile` added a SIM's subtotal to its records](chest-4-subtotal-added-to-records.md)
- [`reconcile` missed a range of dates, and stamps among zeros](latch-5-ranges-of-dates.md)
- [Every guess at dates left `reconcile` a form that it missed](chest-3-no-guess-at-dates.md)
- [The tests of key procedures waited for a seat that the viewer already had](test-of-a-move-waited-for-a-second-seat.md)
- [Some subtotals were still added to their records](latch-6-subtotals-still-added.md)
- [`reconcile` refused sound files](latch-7-sound-files-refused.md)
- [A car that rejoined a stream counted from zero](ledger-1-rejoin-from-zero.md)
- [One record of what each disk has held](ledger-2-one-record.md)
- [An old `damaged-1.db` stopped the ledger](ledger-3-old-damaged-file.md)
- [`--by stream` doubled undated bytes](ledger-4-undated-by-stream.md)
- [A disk was rolled back under its running relay](ledger-5-rollback-while-running.md)
- [A relay whose disk hung stayed ready](ledger-6-hung-disk.md)
- [One slow disk made a close last for minutes](ledger-7-slow-disk.md)
- [A fresh start on a full disk exited, or found damage](ledger-8-full-disk.md)
- [The fence cut off neighbours on the modem's Ethernet](link-1-neighbours-of-a-router.md)
- [A receiver that its sender could not hear was summoned without end](link-2-mute-receiver-summoned-without-end.md)
- [A narrow MTU made a stream thin](link-3-narrow-mtu.md)
- [Ordinary jitter made a stream change relay every second](link-4-jitter-moved-streams.md)
- [An unnamed modem's own route let the video through](link-5-wide-route.md)
- [A radio that came back under another name was never used again](port-2-radio-under-a-new-name.md)
- [A modem that came back under another name carried a display's video](port-5-modem-under-a-new-name.md)
- [Offers crossed the modem until something had used its gateway](link-9-offers-before-the-gateway.md)
- [The fence refused a radio that is routed by source address](link-6-routed-by-source.md)
- [Undoing an addition dropped a disk uncounted](office-1-undone-addition.md)
- [A change of domains hid three lost disks](office-2-domain-change.md)
- [Two damaged files blocked a new site](office-3-damage-in-a-change.md)
- [A relay stayed behind after one of two full disks got room](catch-up-1-two-full-disks.md)
- [`close` aborted when its archive did not fit](office-4-archive-on-full-disk.md)
- [`recover` reported success without three of five](office-5-recover-without-majority.md)
- [`status` passed a city that was split in two](office-6-split-city.md)
- [A car never started again once the site in its config was retired](office-7-retired-site-stops-car.md)
- [One wrong relay clock froze a car's release and `last_seen`](office-8-standing-clock.md)
- [A half-closed day that had not begun could not be finished](office-9-early-month.md)
- [A key file that root renewed became root's](office-10-replaced-file-owner.md)
- [A command aborted when it could not write a message](office-11-full-log-aborts.md)
- [`status` miscounted cars after a replacement](office-12-car-count.md)
- [A restore billed an old adjustment again](office-13-old-adjustment.md)
- [A close during a restore billed a day twice](office-14-close-in-a-restore.md)
- [The closing timer spoilt a restore](operator-1-timer-in-a-restore.md)
- [`recover` forgot a retiring site's disk](operator-2-retired-disk.md)
- [A period's backup lacked its adjustments](operator-3-period-backup.md)
- [`reconcile` read 750.000 as 750](operator-4-thousands.md)
- [A number with a leading zero was octal](operator-5-leading-zero.md)
- [`status` passed relays that had another city file](operator-6-status-other-city.md)
- [A backup that overlapped a close could not be read](operator-7-backup-during-close.md)
- [`reconcile` added rows whose dates it could not read](operator-8-unknown-dates.md)
- [A relay in its first run counted as a lost disk](operator-9-first-run.md)
- [`restore` could not mend a damaged file](operator-10-restore-damaged.md)
- [A day that was closed twice lost one statement's bytes](operator-11-closed-twice.md)
- [`recover` never ended without half of the sites](operator-12-large-domain.md)
- [A ballot without its statement read as an empty day](operator-13-missing-statement.md)
- [The manual's `restore` failed on a freshly installed machine](operator-14-fresh-machine.md)
- [A flipped bit in a backup hid a car's day](operator-15-backup-day-index.md)
- [`init` and `site retire` wrote a city that relays refuse](operator-16-refused-city.md)
- [An option that was given empty was dropped](operator-17-empty-option.md)
- [A folder restored for another site was taken](operator-18-wrong-site.md)
- [A car that turned round with no fix was the car ahead](pictures-1-turn-in-a-gap.md)
- [A car in another street came back as the car ahead](pictures-2-another-street.md)
- [The encoder overshot when its camera sped up](pictures-3-rate-overshoot.md)
- [One bad link kept the others' pictures reduced](pictures-4-bad-link.md)
- [A viewer with a bad link was shown nothing for up to 12 s](wheel-2-bad-link-shut-out.md)
- [One bad link kept the others' pictures reduced past the limits](port-1-ration-missed-the-aftermath.md)
- [The built-in encoder kept a good viewer's pictures reduced for over 15 s a minute](port-10-encoder-stayed-reduced.md)
- [A stream that could not shrink jumped the queue](pictures-5-fixed-stream-jumped-the-queue.md)
- [A slow radio, a yield or a turn hid the frozen camera's warning](pictures-6-warning-hidden.md)
- [A night road was withheld once its camera slowed down](pictures-7-night-road.md)
- [Three lost datagrams sent a stream to the back of the queue](pictures-8-lost-joins-lost-the-turn.md)
- [A frozen H.264 camera was shown as live](pictures-10-frozen-h264.md)
- [In a jam, a car in the next lane stayed the car ahead](pictures-11-jam.md)
- [Streams of 1 Mbps or less never waited for the channel](pictures-12-thin-streams-never-waited.md)
- [A live view was cut off for a stream that nobody wanted](pictures-13-view-cut-for-nobody.md)
- [While a viewer was not heard, one lost frame spoilt all](pictures-14-unheard-viewer.md)
- [Far cars were blurred for 12 s after a change of pitch](pictures-15-steep-hill.md)
- [The frozen camera's warning lapsed in a fade](pictures-16-warning-lapses.md)
- [A camera's dropped pictures were blamed on the radio](pictures-17-dropped-pictures.md)
- [A small camera fell below the floor at night](pictures-18-small-camera-floor.md)
- [A red picture flashed when the car ahead left](pictures-20-red-flash.md)
- [A hung disk stopped a car's video and its API](review-1-hung-disk-stops-video.md)
- [A disk that hung while the car started kept it from starting, and from stopping](review-1b-disk-hangs-at-the-start.md)
- [A car whose disk had hung stayed ready](review-2-hung-disk-stays-ready.md)
- [The library aborted a program that was short of descriptors](review-3-library-aborts-its-host.md)
- [A removed pipe was not made again, and a file in its place aborted the car](review-4-file-at-the-pipe.md)
- [A drive's trace ended after a minute without the radio](review-5-trace-ends-after-a-blackout.md)
- [A relay aborted once its working folder was gone](review-6-working-folder.md)
- [Video that never left the car earned budget](road-1-unsent-video.md)
- [A receiver with a slow uplink never failed over](road-2-slow-uplink-never-followed.md)
- [A receiver that its sender could not hear never asked over cellular](road-3-mute-receiver-never-asked.md)
- [Blind receivers of a thin stream ran out of credit with no fault](road-4-low-floor-starved-blind-receivers.md)
- [One fast camera made a channel with room full](road-5-fast-camera-filled-the-channel.md)
- [Relays that dropped repairs were tried one by one](road-6-dropping-relays-tried-one-by-one.md)
- [A slow downlink at the sender stopped every repair](road-7-slow-downlink-at-the-sender.md)
- [A receiver's search for a lost sender stayed unbilled](road-8-unreported-tries.md)
- [A stream that needed the whole channel waited for ever](road-9-large-stream-starved.md)
- [What a relay's own queue dropped was billed](road-10-relay-queue-drops.md)
- [A receiver with a dead downlink starved the others](road-11-deaf-receiver-drained-the-others.md)
- [A fourth viewer was told that it was watching](road-12-fourth-viewer-told-it-watches.md)
- [A relay used a voided key while it had its earlier key file](seal-1-void-key-of-earlier-file.md)
- [`sign` took one revoked key, written twice, for two](seal-2-revoked-twice.md)
- [A start with an older city file overwrote the relay's kept copy](seal-3-kept-city-overwritten.md)
- [`reconcile` missed some headings of dates, and refused some good input](seal-4-and-9-date-headings.md)
- [Three finds in the mends of keys that are left open](seal-5-7-10-left-open.md)
- [`expiring` listed a working car whose key file had been renewed for less time](seal-7-shorter-renewal.md)
- [`keygen` into `sign` through a pipe could hang](seal-6-pipe-into-sign.md)
- [The documents disagreed, or promised less than the brief](J46-documents-disagreed.md)
- [The checker's last allowances](J55-last-allowances.md)
- [The lab told its cars of every outage](J57-lab-tells-of-outages.md)
- [A viewer missed frames while it rejoined after a blackout](search-1-rejoin-after-a-blackout.md)
- [A killed sender's place was called taken](J54-killed-senders-place.md)
- [The ledger lacked the frames that were due while a stream waited](checker-3-frames-due-while-waiting.md)
- [Lost offers delayed a join](K9-lost-offers.md)
- [Triggered cameras that began in step never came apart](cabin-11-cameras-in-step.md)
- [Hard scenes and direct resends take more air than they should](pictures-9-J39-left-open.md)
- [A car called the channel full for a moment](J44-full-for-a-moment.md)
- [A sender of 0.4.0 came back from a break to a place that had been given away](channel-1-older-senders-break.md)
- [Nobody left an overfull channel, because the warning kept beginning again](channel-2-warning-began-again.md)
- [Pictures stayed reduced for up to a minute after a hard moment](channel-3-patience-never-forgot.md)
- [A viewer whose feedback was late kept the others' pictures reduced](meter-1-late-feedback.md)
- [A late frame held up the decoder, and made a timely one late too](K9-late-frame-held-the-decoder.md)
- [Frames that were just in time seemed to be withheld](J49-just-in-time.md)
- [Triggered cameras of 30 and 15 frames a second were never parted](meter-4-cameras-at-multiple-rates.md)
- [A waiting sender that the others could not hear starved](meter-5-unheard-sender-starved.md)
- [A viewer that was heard only over cellular kept the others' pictures reduced](meter-6-unheard-viewer-reduced-the-others.md)
- [At a slow camera, a viewer heard only over cellular still kept the others' pictures reduced](lane-1-unheard-viewer-at-a-slow-camera.md)
- [Offers that a viewer passed on cut off a stream on an empty channel](lane-2-passed-on-offers-reach-too-far.md)
- [A blind viewer's failover was late among many slow neighbours](lane-3-blind-viewer-among-slow-neighbours.md)
- [A sender moved to a standby that had died during the wait](spoke-1-standby-that-died-unseen.md)
- [A dead standby is kept if it was quicker than the others](birch-2-dead-standby-that-was-quicker.md)
- [A test's display began to listen in the middle of a picture](ci-1-display-that-listened-late.md)
- [The frozen camera's warning sometimes outlasted the freeze by over a second](ci-2-frozen-warning-ended-late.md)
- [A raw output's lost view waited for fresh memory](ci-3-lost-view-waited-for-memory.md)
- [A second has too many bytes when a scene suddenly gets hard](quill-6-overshoot-at-an-onset.md)
- [A second had too many bytes after short stalls](axle-5-overshoot-after-stalls.md)
- [A slow camera that changed its rate had too many bytes in a second](reed-4-overshoot-at-a-slow-camera.md)
- [A slow camera with a little jitter had pictures skipped, and lost its view](fern-2-skip-lost-a-slow-view.md)
- [`reconcile` compared an archive's days with the carrier's rows of all days](flint-1-reconcile-against-an-archive.md)
- [`renew` renewed a relay's dropped key, and the relay expired](flint-2-dropped-relay-key-was-renewed.md)
- [The manual's cure for a fork was refused if a rotation had been dropped](flint-3-cure-for-a-fork-was-refused.md)
- [Adding a site a second time lengthened the chain](flint-8-second-addition-made-a-record.md)
- [An older list displaced the keys of a site that was added twice](slate-3-older-list-won-a-tie.md)
- [`reconcile` added the rows under another month's heading](slate-4-heading-of-another-month.md)
- [`reconcile` passes over a total that names another month](birch-3-total-that-names-a-month.md)
- [A viewer whose feedback was late kept the others' pictures reduced](axle-1-late-feedback-at-a-slow-camera.md)
- [A relay that is cut off one way is left late in a slow cell](axle-2-one-way-cut-in-a-slow-cell.md)
- [A blind viewer never finds the relay that reaches it](axle-3-relays-that-only-hear.md)
- [Reordering that all viewers shared was taken for loss](axle-4-shared-reordering.md)
- [A sender's count of its spending reads high in a lossy cell](axle-6-count-in-a-lossy-cell.md)
- [An overfull channel waited for the later of two warnings](search-3-later-warning.md)
- [A clock that stepped during a join leaves a probe undated](search-4-step-during-a-join.md)
- [A clock that had just been put right gave way to its peer's wrong one](spoke-3-clock-just-put-right.md)
- [Streams that yield to a large one take their places back](spoke-2-yielders-take-places-back.md)
- [The built-in encoder shrank below the least rate](meter-7-under-the-least-rate.md)
- [A needless rejoin spoiled a good clock bound](search-2-slow-rejoin.md)
- [A thin stream failed over late among three failed relays](K8-three-relays-at-once.md)
- [Four seeds of 0.2.0 stalled after their faults had healed](J42-stalls-after-healing.md)
- [A crowd that is not listed fails over late](K8-unlisted-crowd.md)
- [Thin streams bought needless repairs, and kept none in reserve](K7-needless-repairs.md)
- [A receiver that was deaf but heard was summoned only by radio](pace-4-deaf-but-heard.md)
- [A short last packet vouched for a whole repair](pace-3-short-packet-vouched.md)
- [All relays restarted, and a blind receiver and its sender missed each other](K8-all-restart-in-a-blackout.md)
- [A car whose repairs were off said that it was idle](port-8-off-said-idle.md)
- [A slow round trip hid every other fault of a relay](pace-1-2-slowness-hid-other-faults.md)
- [A relay that made every repair late was kept if it was only a little slower](pace-2-slightly-slower-relay-was-kept.md)
- [The wait for a quicker relay outlasted the failover's 2 s](meter-2-standby-outlasted-the-failover.md)
- [A relay that dropped repairs was left late among slow neighbours](meter-3-relay-that-drops-repairs-left-late.md)
- [A thin stream's reserve went to whoever asked first](K7-reserve-went-to-the-first.md)
- [Repairs are bought that are likelier to be late than not](J40-unlikely-repairs.md)
- [A sender's count of its stream's spending read high](J45-senders-count-read-high.md)
- [A relay's memory seemed to grow under a long flood](J27-memory-under-a-flood.md)
- [What 3,000 fresh seeds still break](../search-after-0.4.0.md)
- [What the fixes since 0.4.0 cost together](../costs-0.5.0.md)
- [The checker owed a thin stream fewer rescues than before](replaced-room-for-a-rescue.md)
- [A swamped road shows nothing](K9-what-is-left.md)
- [An altered or recorded join was acted on](replaced-1-altered-joins.md)
- [A recorded offer displaced a sender that was being watched](replaced-2-offer-of-an-unknown-run.md)
- [`sign --out fleet.key` destroyed the fleet's key](seal-8-sign-out-overwrites.md)
- [A lost list made the fleet's folder forget the cars that had made their own keys](seal-2-lost-list.md)
- [`reconcile` added rows whose dates were bare numbers](seal-4-dates-as-numbers.md)
- [Viewers spent on a thin stream whose repairs were off](seal-5-thin-stream-without-repairs.md)
- [A key command replaced a link, and left the file behind it as it was](seal-11-links-replaced.md)
- [`expiring` forgot void cars during the next rotation](seal-12-second-rotation.md)
- [A revoked car that had made its own keys was told to have them signed](own-keys-wrong-cause.md)
- [Video still crossed cellular by a VPN, the modem's subnet, or its other name](wheel-1-gaps-in-the-fence.md)
- [A backlog behind a slow uplink broke the cap](wheel-8-backlog-broke-the-cap.md)
- [A stamp was credited to a dropped datagram with the same number](wheel-9-stamps-of-dropped-datagrams.md)
- [A bill for one car, site or stream was hardly checked against earlier bills, and never noted](desk-1-sampled-witness.md)
- [New bytes made up for lost ones](desk-6-new-bytes-hid-a-loss.md)
- [`close` and `backup` ignored what the machine knew to be missing](desk-3-close-and-backup-ignored-the-witnesses.md)
- [On a packaged machine no bill was noted](desk-10-packaged-machine-noted-nothing.md)
- [A relay that made only repairs late was kept for five of them](wheel-3-only-repairs-late.md)
- [After one slow spell, the next lagging relay was kept for 4.4 s](wheel-4-second-lagging-relay.md)
- [One slow answer turned off the stop for hopeless repairs](wheel-5-slow-answer-kept-repairs-going.md)
- [A stream stayed thin after the viewer with long headers had left](wheel-7-thin-for-good.md)
- [On a thin stream, a viewer that its sender could not hear never asked](wheel-10-unheard-viewer-could-not-ask.md)
- [A step across a short loss of fix, or a lag between two reports of one fix, put the car behind ahead](wire-1-gpsd-dates-again.md)
- [The fence cut a display off for good, and still let video through](wire-3-fence-remembered-too-much.md)
- [The fence let video through for a link that was never up, and was misled by new names](wire-4-one-rule-for-the-fence.md)
- [A renewed car with a slow disk said that it had expired](wire-8-renewal-on-a-slow-disk.md)
- [One slow read at the start shut a renewed car out for the whole drive](port-4-renewal-read-late.md)
- [A car that could not read its renewal at the start forgot later revocations](renewal-read-drops-revocations.md)
- [The earlier bills guessed which bytes may move](till-2-which-adjustments-may-move.md)
- [A rival statement excused any loss of adjustments](tally-1-a-rival-excused-everything.md)
- [A sound archive was called unsure](till-1-archives-called-unsure.md)
- [A backup that could not be checked exited 0](backup-1-unchecked-backup.md)
- [One car's bill was read in one piece](J29-one-long-bill.md)
- [Two full disks keep a third from catching up](disks-1-two-full-disks.md)
- [The timer stuck on an earlier archive, and a fast clock dated a statement](till-5-and-6-closing-leads.md)
- [More threads took gigabytes, and queued at a slow disk](tally-4-and-5-many-threads.md)
- [One lost disk in a new city was taken for a loss of all](model-2-loss-in-a-new-city.md)
- [A damaged file of earlier bills passed for one that had seen less](seen-1-damaged-witness.md)
- [A half-closed day was not compared with the earlier bills](seen-2-half-closed-day.md)
- [A bill for one day made the earlier bills forget bytes](seen-3-lowered-figure.md)
- [A rolling restart failed a long close or backup](query-1-rolling-restart.md)
- [Writes behind slow reads were done over and over](query-2-repeated-writes.md)
- [Lost adjustments passed once two later days were closed](till-3-adjustments-after-two-closes.md)
- [A day that a restore had made up was called short for good](till-4-made-up-day-stayed-short.md)
- [Undated bytes that only a rival statement had were called lost](tally-2-undated-bytes-of-a-rival.md)
- [A day's archive answered for its whole month](chest-1-archive-answered-for-a-month.md)
- [A bill early in the day made the next one take gigabytes](chest-2-early-bill-took-gigabytes.md)
- [A restart hid a put-back disk from a witness that returned later](J1-restart-before-the-witness.md)
- [A relay without a majority dropped the reports that it had received](K5-dropped-reports.md)
- [Too many lost disks went unnoticed during the upgrade](chest-8-loss-in-a-mixed-city.md)
- [A change of sites during the upgrade recorded a loss that never happened](chest-5-old-relay-lost-again.md)
- [Sound disks told a relay of 0.4.0 that they were lost](chest-6-sound-disks-said-lost.md)
- [A new home that returned ended the doubt of a loss that it had no part in](model-3-newcomer-made-up-a-loss.md)
- [A power cut during a change of sites makes sound disks of 0.4.0 pass for lost](latch-9-power-cut-in-a-mixed-change.md)
- [A new site's restart recorded the loss of every disk](folio-1-restarted-newcomer.md)
- [Disks that were put back by several lives escaped a late witness](folio-2-lives-counted-again.md)
- [A site that never ran counted as a lost disk](folio-3-site-that-never-ran.md)
- [Slow clocks outvoted the survivors of a loss](folio-4-lost-disks-of-0.4.0.md)
- [A damaged relay of 0.4.0 passed for sound](books-7-damaged-old-relay.md)
- [An empty replacement ended the doubt of an accepted loss](ember-2-replacement-passed-for-the-lost-disk.md)
- [A restore on new relays ended the doubt that its backup carried](ember-4-restore-ended-a-doubt.md)
- [A displaced home returned, and nobody copied its entries](ember-1-displaced-home-returns.md)
- [A doubt waited for a disk that had never been there](ember-3-doubt-waited-for-a-newcomer.md)
- [A doubt still waits for a new site that never had a disk](flint-6-doubt-for-a-site-without-a-disk.md)
- [A site that was added again hid a loss with its old disk](ember-7-old-disk-of-a-new-site.md)
- [`recover` counted a new site as a lost disk](ember-8-recover-counted-a-new-site.md)
- [A new site that had voted and lost its disk was not counted](slate-1-newcomer-that-had-voted.md)
- [A fast clock dates a loss that a bare majority accepts](slate-2-fast-clock-in-a-bare-majority.md)
- [A survivor's later start with a slow clock moved a loss back](slate-5-slow-start-moved-a-loss-back.md)
- [After a power cut, a survivor's slow clock still moves a loss back](birch-1-slow-start-after-a-power-cut.md)
- [A relay on a full disk slows another's restart](ember-9-slow-restart-beside-a-full-disk.md)
- [A disk that was full at its last start ended no doubt](flint-4-life-that-no-disk-stored.md)
- [A fast survivor's doubt outlasted a change of sites](flint-5-fast-survivor-left-the-shard.md)
- [A snapshot passed for the disk that was written off](flint-7-snapshot-ended-a-doubt.md)
- [A relay's own file passed for a backup](books-8-own-file-as-a-backup.md)
- [A live stream hid its own lost legs](tally-3-live-stream.md)
- [Two closes kept overtaking each other](close-1-two-closers.md)
- [Fleet bills queued, at a request for each question](J31-a-request-for-each-question.md)
- [Lost adjustments passed for none](vault-1-lost-adjustments.md)
- [An unfinished close, a race or a dot switched the witness off](vault-2-gaps-in-the-witness.md)
- [A late witness made a disk that had caught up count as lost again](vault-3-late-witness.md)
- [Another fleet's list was remembered for good](vault-6-foreign-list-remembered.md)
- [Streams passed the warning round, and a waiting one starved](lens-4-streams-passed-the-warning-round.md)
- [Video crossed a modem whose subnet was the display's own](lens-2-same-subnet.md)
- [A GNSS receiver that set its clock back at a standstill, or in a gap, had no position until the car restarted](lens-3-clock-set-back-unseen.md)
- [After a receiver's clock was set back, ordinary drift ended the car's position](link-7-drift-ended-the-position.md)
- [A car offered no position without saying so, and its follower looked past it](pane-9-no-position-and-no-word.md)
- [The computer's drift was added to the age of gpsd's fixes, without bound](pane-3-drift-on-a-standing-lag.md)
- [A lag of gpsd's reports that wavered added up](frost-2-wavering-lag-added-up.md)
- [Drift is added to fixes' ages while gpsd's lag keeps moving](quill-5-drift-while-a-lag-moves.md)
- [After one lost sentence, no fix from gpsd had a heading again](gpsd-1-second-report.md)
- [A healthy camera under lamps that flicker was withheld as frozen](lens-1-flickering-light.md)
- [What recordings, forgers and altered members can still do](../bugs-left-in-security.md)
- [A probe that was answered twice made a relay send late repairs](seed-503-two-answers-one-number.md)
- [An empty channel was called full for a stream that had gone](silent-waiter-held-a-free-place.md)
- [Held attaches that came out of order broke the cap](held-attaches-out-of-order.md)
- [On starved cores, the ledger's frames due were not the meter's](H2-frames-due-on-starved-cores.md)
- [The test of an upgrade failed by chance](H3-upgrade-test-failed-by-chance.md)
- [Video earned budget before it had aired](blanks-1-budget-before-airing.md)
- [`apply` exited 0 with "0 of 0 relays"](changes-10-no-relay-was-a-success.md)
- [Cars of 0.5.0 missed a backup's revocation](changes-12-old-cars-missed-a-revocation.md)
- [Retiring a site scattered its cars](changes-17-retired-site-scattered-cars.md)
- [An older delivery replaced a relay's newer list](changes-18-older-delivery-replaced-a-list.md)
- [`--overwrite` could not renew relays that had lapsed](changes-19-overwrite-and-lapsed-relays.md)
- [Cars stayed with a revoked relay](changes-2-cars-stayed-with-a-revoked-relay.md)
- [After `--overwrite` without settings, every `apply` was refused](changes-20b-overwrite-without-settings.md)
- [A refused `apply` replaced the fleet's key](changes-3-refusal-replaced-the-fleet-key.md)
- [A rate that `apply` accepted stranded the cars](changes-5-rate-stranded-cars.md)
- [A cap that `apply` accepted stranded the cars](changes-6-cap-stranded-cars.md)
- [Replacing a long-lived key blocked its revocation](changes-7-replaced-key-blocked-its-revocation.md)
- [`apply` passed over retired relays](changes-8-retired-relays-passed-over.md)
- [`revoke` reported a member that does not exist as revoked](changes-lead-revoke-of-nobody.md)
- [The first epoch came back to life after a growth](epochs-1-first-epoch-again.md)
- [Late sites put a majority of every shard in one metro](epochs-2-late-sites-crowd-a-metro.md)
- [`recover` never told retired relays](epochs-5-recover-never-told-retired-relays.md)
- [A disk that came back raised a false doubt](epochs-6-an-earlier-start-raised-a-doubt.md)
- [Bills failed while shards moved](epochs-8-bills-failed-while-shards-moved.md)
- [Commands lost the ledger once many new sites were listed](epochs-9-commands-lost-the-ledger.md)
- [The search for a revoked viewer starved the question about it](heron-2-search-starved-the-revocation.md)
- [Viewers of a slow stream never handed in a dead car's counts](heron-6-slow-stream-keeps-a-deposit.md)
- [After one jump forward, a rising count was called frozen](inputs-10-rising-count-called-frozen.md)
- [A multicast camera's group was not joined again](inputs-11-group-not-joined-again.md)
- [A stuck loop was shown if each picture came twice](inputs-13-doubled-loop.md)
- [A new picture size forgot a direct sensor's pictures](inputs-14-new-size-forgot-pictures.md)
- [One early timestamp ended a counted camera's video](inputs-15-early-timestamp.md)
- [One relay with another fleet's folder spoiled the whole ledger](inputs-2-another-fleets-ledger.md)
- [A slow disk emptied the memory of pictures](inputs-5-slow-disk-forgot-pictures.md)
- [Old sensor counts passed for new after a stall](inputs-6-old-counts-after-a-stall.md)
- [Shrinking made a starved, frozen camera live](inputs-7-shrunk-frozen-camera.md)
- [A maker's radio sockets took the camera's link](inputs-8-makers-sockets.md)
- [A car with little room saved nothing after a restart](larch-2-no-room-for-a-copy.md)
- [A founder that had lost its disk was ready too early](ledger-founder-ready-early.md)
- [A returning disk testified with the stamps of its old ledger](ledger-stamps-of-another-ledger.md)
- [The manual's first command for passing H.264 through gave no video](maple-10-manuals-still-pattern.md)
- [Intra refresh resumed with damaged pictures](maple-11-intra-refresh-damage.md)
- [The manual advised an option of ffmpeg that hides a stall](maple-12-manuals-wall-clock-option.md)
- [A slow car with late fixes never withheld a frozen camera](maple-13-slow-car-frozen-camera.md)
- [The film lacked the warning that the driver had](maple-14-film-lacks-warning.md)
- [The film of a quick camera ran slow](maple-16-film-runs-slow.md)
- [A fix that was not believed still chose the relay](maple-17-wild-fix-moves-site.md)
- [`seen` exited 0 with a film or lines that were cut short](maple-4-film-cut-short.md)
- [An output with no screen erased the kept video](maple-5-counting-erases-video.md)
- [A fix that waited in the local API was dated when it was read](maple-9-waiting-fix.md)
- [A revoked viewer without cellular kept the picture](paths-1-viewer-without-cellular.md)
- [A sender blamed its SIM when it had asked no relay](paths-3-sender-blamed-its-sim.md)
- [`restore` took a damaged file for sound](quartz-10-restore-took-damage-for-sound.md)
- [A `restore` that was run again dropped what a damaged file held](quartz-2-second-restore-skipped-the-salvage.md)
- [After a recorded loss, `backup` and the timer exited 0](quartz-3-backup-was-silent-after-a-loss.md)
- [A backup or an archive was sure and low if the disks went back while it was made](quartz-4-backup-outlived-the-disks.md)
- [`site set` wrote a city that every relay refuses](quartz-6-refused-city-was-saved.md)
- [A bill advised closing a lost day again](quartz-8-advice-to-close-a-lost-day.md)
- [After an early close, a loss did not reach the next day](quartz-9-doubt-missed-an-early-close.md)
- [A second live source made every picture late](screens-1-second-camera-makes-it-late.md)
- [A pause left the road on a second screen](screens-10-second-screen.md)
- [`seen` said that there was video while the car was dead](screens-11-video-while-dead.md)
- [The film said SHOWN while the car hung](screens-12-shown-while-hung.md)
- [A scene's position was not moved on to the capture](screens-14-position-not-moved-on.md)
- [A scene claimed a twelfth of the receiver's error](screens-15-accuracy-too-good.md)
- [sidelinksrc that started before its car ended for good](screens-16-source-before-its-car.md)
- [The answer to a switch told of the old car's video](screens-17-switch-answer.md)
- [`DELETE /v1/streaming` claimed to stop a sidelinksink](screens-18-stop-does-not-stop.md)
- [A stall of the display ended with a stale picture](screens-2-stale-after-a-stall.md)
- [sidelinksink ignored the camera's declared delay](screens-3-capture-delay-ignored.md)
- [sidelinksink sent a pipe's backlog as live](screens-4-backlog-sent-as-live.md)
- [Restarting sidelinksrc left the old road on the screen](screens-5-restart-freezes.md)
- [A recording's full disk left the road on the screen](screens-6-full-disk-freezes.md)
- [A recording that stalled froze the screen](screens-7-stalled-recording-freezes.md)
- [A seek in another branch froze the screen](screens-8-seek-freezes.md)
- [Behind videorate, late roads were drawn and thirty a second were counted](screens-9-videorate.md)
- [A pilot that went back to a snapshot kept a second ledger](shards-1-pilot-goes-back.md)
- [A second close changed a closed day](shards-2-closed-day-changes.md)
- [New relays with the first numbers began an empty ledger](shards-3-first-numbers-again.md)
- [A new site took the number of a retired one that still had its shards](shards-4-number-used-again.md)
- [A fleet that had shrunk and grown served its lone epoch again](shards-5-lone-epoch-again.md)
- [A metro that came back from snapshots served the first epoch](shards-6-metro-goes-back.md)
- [`sign-city` took too few metros without a word](shards-7-weak-city-unreported.md)
- [Video was filed under the wrong site](shards-8-video-under-another-site.md)
- [After a failed sync and a restart, a power cut lost acknowledged entries](specs-1-failed-sync-then-restart.md)
- [A linked `stamps-seen` was replaced by a plain file](specs-2-linked-stamps-were-replaced.md)
- [A full btrfs disk killed the relay](specs-4-full-btrfs.md)
- [A relay that started on a read-only disk never saved again](specs-6-read-only-start.md)
- [A close over a slow uplink gave up](specs-7-close-over-a-slow-uplink.md)
- [Disks that were put back unseen counted as sound](suspects-1-recover-beside-rollbacks.md)
- [A relay never learnt a revocation in a fleet that copies files](suspects-11-copied-revocation-never-spread.md)
- [A revocation by the fleet's earlier key was obeyed, and never passed on](suspects-12-earlier-keys-revocation.md)
- [`--overwrite` dropped sites that only keep the ledger](suspects-13-overwrite-dropped-ledger-sites.md)
- [A counted camera's loop was live on every pass](suspects-15-counted-loop.md)
- [Applies that no relay answered let an older folder win](suspects-16-unanswered-applies-counted-up.md)
- [A relay that woke served a revoked key](suspects-18-waking-relay-served-a-revoked-key.md)
- [Stale peers hid the relay that knew](suspects-19-stale-peers-hid-a-revocation.md)
- [A camera's reports left by the modem](suspects-22-reports-by-the-modem.md)
- [An orderly stop dropped a relay's last counts](suspects-3-stop-drops-last-counts.md)
- [A relay that was cut off hid revocations from its cars](suspects-4-cut-off-relay-hid-revocations.md)
- [A revoked operator wrote sites off at a relay that was cut off](suspects-5-revoked-operator-wrote-sites-off.md)
- [Deleting the signature got an altered city file accepted](suspects-6-unsigned-city-after-a-signed-one.md)
- [A car that was behind was shown as the car ahead](suspects-7-car-behind-shown-ahead.md)
- [A moving car's own encoder showed a frozen road for ever](suspects-8-own-encoder-frozen.md)
- [Commands aborted under a limit on threads](threads-10-few-threads-aborted-a-bill.md)
- [A car with a fixed cellular port reached no IPv6 relay](threads-2-fixed-port-loses-ipv6.md)
- [A relay lost its sockets when its interface was made anew](threads-3-relay-loses-its-port.md)
- [Route changes in a large table stalled a relay](threads-5-large-routing-table.md)
- [A car with no spare descriptor took its links for dead](threads-7-no-spare-descriptor.md)
- [A stopping relay waited for its couriers, and blamed its disk](threads-8-stop-blames-the-disk.md)
- [Too few descriptors aborted the start](threads-9-few-descriptors-abort.md)
- [The manual's fourth step put closed days in doubt for good](tools-1-second-machine-doubted-closed-days.md)
- [`status` said nothing of a loss](tools-10-status-passed-a-loss.md)
- [A bill that ran beside `doubt` undid it](tools-13-a-bill-undid-doubt.md)
- [`reconcile` blamed the carrier for cars that it could not read](tools-14-carrier-blamed-for-unread-cars.md)
- [A backup forgot its doubt](tools-15-backup-forgot-its-doubt.md)
- [The timer exited 0 on an emptied ledger](tools-16-timer-passed-an-emptied-ledger.md)
- [`restore` skipped shards without a word](tools-2-restore-skipped-shards.md)
- [The upgrade turned a doubt of 0.5.0 into a sure, low bill](tools-3-upgrade-dropped-a-doubt.md)
- [`reconcile` dropped a record that lay in one cell](tools-4-a-record-in-one-cell.md)
- [`restore` took another fleet's archive](tools-5-another-fleets-archive.md)
- [A loss that only `bills-seen.txt` showed left other cars' bills sure](tools-6-old-sums-doubted-one-shard.md)
- [`doubt` ignored a loss that only the operator knew of](tools-7-doubt-ignored-the-operator.md)
- [A bill hung if its city file was in a running relay's folder](tools-9-a-bill-hung-on-a-relays-lock.md)
- [Workers billed what the kernel dropped while it waited for the gateway](workers-1-slow-gateway.md)
- [A lost carrier made a relay forget downlinks that had left](workers-2-lost-carrier-forgets.md)
- [What a full queue dropped without a word was billed](workers-4-silent-refusals.md)
- [A viewer was billed for another viewer's copy of a repair](workers-5-another-viewers-stamp.md)
- [Failover took up to 3.45 s just after the other relays had restarted](N1-failover-after-two-restarts.md)
- [One lost notice blanked a viewer at a change of key](heron-1-lost-notice-of-a-new-key.md)
- [After a slow downlink, repairs took about 4 s to resume](heron-4-spacing-outlived-its-queue.md)
- [An outage of 0.6 s left a lasting warning about the modems' MTU](heron-5-lasting-mtu-warning.md)
- [A survey whose counts clear was misread](inputs-12-survey-that-clears.md)
- [A maker's IPv4 multicast sockets were refused](inputs-9-makers-ipv4-group.md)
- [After one lost repair and a quiet spell, every later repair seemed lost](paths-2-one-lost-repair.md)
- [A relay that had healed stayed unused for up to 21 s](paths-4-healed-relay-unused.md)
- [A follower fed a viewer that could show nothing](paths-5-follower-fed-a-dropped-viewer.md)
- [One viewer of three waited over 5 s for a path that had come back](paths-6-one-viewer-waited.md)
- [Followers tripled the cap on resends](paths-7-followers-tripled-the-cap.md)
- [A packet went up twice to one relay](paths-8-uploaded-again.md)
- [A count that went back past the first one was believed](prism-1-loop-from-before-the-first-count.md)
- [A paced pipe passed for a live source](prism-2-paced-pipe.md)
- [A late car vouched for later fixes](prism-3-late-voucher.md)
- [The manual's recording ended the driver's video](prism-4-manuals-recording.md)
- [A standby spoilt the measured pace of a count](prism-5-standby-spoilt-the-pace.md)
- [An unreadable file of sketches ended a moving car's video](prism-6-unreadable-sketches.md)
- [The record said video through a hang](prism-7-receipt-after-blank.md)
- [An upgrade or another stride forgot a direct sensor's pictures](prism-8-upgrade-forgot-pictures.md)
- [A probe on the screen's pad left a frozen road](prism-9-probe-on-the-screen.md)
- [A copy written over a data folder was not suspected](sable-1-copy-over-the-folder.md)
- [One quicker car made an empty cell seem crowded](workers-3-quick-car-made-a-crowd.md)
- [A cell's name was ignored if its message was overtaken](workers-7-overtaken-cell-name.md)
- [Cars that came back from a silence passed `cars_max`](workers-9-returning-cars-passed-the-limit.md)
- [A later record of a loss ended a machine's doubt](larch-1-later-record-ended-a-doubt.md)
- [A rotation from a backup voided every relay](sable-2-rotation-from-a-backup-voided-the-relays.md)
- [A fleet's rate under a car's own cap stranded the cars](sable-3-rate-under-a-cars-own-cap.md)
- [A new fleet did not acknowledge cars with a newer city file](sable-5-new-fleet-suspects-itself.md)
- [Beside an upload, a modem without stamps was billed short](tinder-1-upload-hid-a-driver.md)
- [A driver's earlier drop explained a later datagram's missing stamp](queue-1-drop-dated-late.md)
- [Behind a token bucket, late repairs were bought for ever](alder-3-late-repairs-behind-a-token-bucket.md)
- [A sender left its only relay unused for over a second after that relay's start](ci-the-only-relay-waits-after-a-slow-start.md)
- [`doubt` ignored the true day of a loss once a later one was named](gannet-2-doubt-ignored-an-earlier-day.md)
- [Restored days stayed in doubt without the timer's machine, and a short day could pass for sure](gannet-3-closed-days-doubted-without-the-timers-machine.md)
- [Step 4 with a reader's key dropped a machine's doubt](gannet-6-a-readers-key-dropped-a-doubt.md)
- [A bill advised finishing a close that a loss had undone](larch-3-a-bill-advised-finishing-a-lost-close.md)
- [`reconcile` took some shifted records for text](larch-4-shifted-records-passed-for-text.md)
- [The report and the demo's page gave wrong figures and labels](report-1-to-7-wrong-figures-and-labels.md)
- [Soundings for one troubled viewer took the others' repairs](rudder-2-soundings-take-the-others-repairs.md)
- [A reader's key could raise another machine's stamps](N5-a-reader-could-raise-other-stamps.md)
- [A clock that was set back in a gap hid untimed cars until a restart](clock-set-back-in-a-gap.md)
- [A machine that had read only one car's bill put every closed day in doubt](cobalt-2-one-cars-bill-doomed-closed-days.md)
- [A late site got its shards at the pace of healing](epochs-10-late-site-at-the-pace-of-healing.md)
- [A bad disk kept shards sealed, or stopped their healing](epochs-3-hung-newcomer.md)
- [Homes that had only missed a move counted as lost disks](epochs-4-missed-move-was-a-lost-disk.md)
- [A `chown -R` made a later lost disk a loss](gannet-1-chown-lay-in-wait.md)
- [`--none-put-back` kept an accepted loss from relays of 0.6.0](gannet-5-word-spoilt-an-accepted-loss.md)
- [A field of format 5 was read as `unproven`](gannet-7-old-field-read-as-unproven.md)
- [The timer exited 0 though it could keep no stamp](gannet-9-the-timer-kept-no-stamp.md)
- [An outdated relay acknowledged a car that had yet to name its city](ledger-acknowledged-before-the-city-was-told.md)
- [A car in a three-point turn was shown as ahead](maple-1-three-point-turn.md)
- [A VP8 output lacked the car's number and distance](maple-15-vp8-without-its-caption.md)
- [A restart believed a reversed course](maple-2-held-course-after-a-restart.md)
- [A turn at walking pace got no warning](maple-3-turn-at-walking-pace.md)
- [With gpsd, a frame's position lagged](maple-6-gpsds-delay.md)
- [A film had the last run's words](maple-7-last-runs-words.md)
- [Reports that could not be true vouched for stale video](maple-8-impossible-reports.md)
- [waylandsink kept its road](osprey-1-wayland-dropped-the-blank.md)
- [v4l2src gave old pictures new timestamps after a long stall](osprey-2-v4l2src-after-a-long-stall.md)
- [A screen that was stopped by itself kept its road](osprey-3-stopped-sink.md)
- [shmsink passed for a screen](osprey-4-shmsink.md)
- [A live RTSP camera was refused as not live](osprey-5-rtsp-refused-as-stored.md)
- [A live udpsrc's backlog was sent as live](osprey-6-udpsrc-backlog.md)
- [`sidelink seen` said `lost` for a drive that left no record](osprey-7-lost-for-an-unrecorded-drive.md)
- [A late fourth site stopped three relays that had restarted](sable-4-late-fourth-site.md)
- [A relay that returned with a hung disk stopped all bills](sable-8-missed-move-stopped-bills.md)
- [A frame's scene kept a position that its receiver disbelieved](screens-13-disbelieved-position.md)
- [sidelink-play blanked late on a large screen](screens-19-large-screen-blanks-late.md)
- [A stopped sidelink-play left its road, and two outputs could share an SDP file](screens-lead-stopped-player.md)
- [An SPS with no VUI made the player late](specs-5-sps-without-restrictions.md)
- [`recover` missed splits that the homes had seen](suspects-1-splits-that-were-forgotten.md)
- [A copy that skipped unchanged files was not suspected](suspects-2-rsync-over-the-folder.md)
- [The next player on a port got unverified frames](suspects-20-next-player-on-a-port.md)
- [A pipe's reader finished a picture late](suspects-25-picture-finished-late.md)
- [A loss that an empty relay accepted never ended](suspects-5-doubt-that-never-ended.md)
- [Shards moved while the last relay of 0.5.0 was down](tools-12-moves-past-the-last-old-relay.md)
- [A step of the clock during a join left bytes undated](A16-a-step-during-a-join.md)
- [Before Linux 6.9, sending waited for changes to any link](A3-the-lock-on-all-links.md)
- [A stuck buffer cost the healthy pictures after it](A30-stuck-buffer.md)
- [A lone viewer's tries went unbilled](A5-a-lone-viewers-tries.md)
- [Video did not return after a camera's clock stepped back](H1-clock-set-back.md)
- [A relay that could keep no more entries went on serving](N19-full-outbox-went-on-serving.md)
- [Short reports kept leaving out one relay's bytes](N3-short-reports.md)
- [Cars that could not ask kept revoked peers](alder-1-cars-that-cannot-ask.md)
- [An older folder undid changes by counting past the relays](changes-11-a-count-was-taken-for-a-history.md)
- [New settings cut a view that had begun](changes-13-new-rate-cuts-a-view.md)
- [`expiring` never saw the renewals of cars without repairs](changes-14-renewals-without-repairs.md)
- [A relay could not start while its own city file was behind its keys](changes-15-relay-ahead-of-its-city.md)
- [Cars knew no new relay keys across town](changes-16-sites-across-town.md)
- [Cars passed over a new fleet key's credential if it was shorter](changes-4-shorter-credential-of-a-new-key.md)
- [A parked car forgot the relays' keys](changes-9-parked-car-forgets-relays-keys.md)
- [Rotating the longest-lived relay made every `apply` exit 2](gannet-4-rotation-blocks-apply.md)
- [Repairs after a lost greeting went unbilled](greeting-repairs-after-a-lost-one.md)
- [A low floor silently ended repairs and revocations](heron-3-low-floor.md)
- [Heavy noise made a frozen camera live](inputs-1-noise-passed-for-life.md)
- [Four lines of print hid a freeze](inputs-4-four-lines-of-print.md)
- [A paused relay threw away a stranger's counts](late-attaches-of-strangers.md)
- [A camera's name was looked up, and HTTP answered, by the modem](names-and-http-by-the-modem.md)
- [A screen in GL memory kept its road](osprey-8-gl-screens.md)
- [No site could be retired beside one that only keeps the ledger](quartz-1-retire-beside-a-ledger-site.md)
- [`renew FILE` shortened a credential](quartz-5-renewal-shortens-a-key-file.md)
- [A refused `apply` held back a revocation that followed `rotate fleet`](sable-6-revocation-after-a-rotation.md)
- [Revoking a retired site scattered its convoy](sable-7-revoked-site-scatters-its-convoy.md)
- [A member that lost its data folder took an unsigned city file again](signed-city-note-lost.md)
- [Two stale relays satisfied each other for `recover`](stale-relays-obey-recover.md)
- [Different settings shared a version, and `status` passed them](suspects-10-two-settings-of-one-version.md)
- [A burst on a shared channel lost every copy of a car's counts](suspects-14-deposits-among-streams.md)
- [`apply --overwrite` forgot the lost folder's members, keys and renewals](suspects-17-overwrite-takes-in-credentials.md)
- [Downlinks to a restarting car went unbilled](suspects-21-downlinks-to-a-dead-run.md)
- [A blending camera's old pictures passed after a restart](suspects-24-blends-after-a-restart.md)
- [Slow disks double a relay's memory](workers-8-slow-disks-take-memory.md)
- [A viewer without repairs held five entries for each relay](counts-4-copies-at-many-relays.md)
- [A car that could not start now and then crashed as it exited](exit-crashed-in-openssl.md)
- [A `recover` that was refused took effect later](nettle-1-refused-recover-acted-later.md)
- [Two ways of putting a folder back left no sign](nettle-3-copies-that-left-no-sign.md)
- [The fence around the modem refused honest name servers and clients](sorrel-1-honest-names-and-clients-were-refused.md)
- [Timestamps that were late now and then excused a queue](walrus-1-late-stamps-excused-a-queue.md)
- [A wooded lane was taken for a frozen camera](walrus-2-wooded-lane.md)
- [The restart of v4l2src ended the video behind a compositor](walrus-3-restart-behind-a-compositor.md)
- [A hiccup let a source's backlog through](walrus-4-hiccup-in-a-backlog.md)
- [`--overwrite` retired a live site, and put void credentials back](marten-2-overwrite-regressions.md)
- [The marking of a reduced picture flickered after missed pictures](ci-a-marking-flickered-after-missed-pictures.md)
- [Viewers on a radio with slots went without rescues](A14-rescues-on-slots.md)
- [A strobe or a wiper hides a slow unlit road](A30-strobe-and-wiper.md)
- [Tests demanded the wrong result](A32-tests-that-demanded-wrong-results.md)
- [The checker excused more than the promises do](A33-A35-A40-N22-checker-excuses.md)
- [A viewer that hears its sender badly joins late](A8-joins-over-a-bad-radio.md)
- [Replayed offers and forged marks steer the channel](J21-J22-replayed-offers-and-forged-marks.md)
- [A narrowed stream has no rescues after a fault](N10-narrowed-stream-without-rescues.md)
- [Breaches that were seen once on real processes](N11-N15-seen-once.md)
- [Seeds in which a whole frame was not shown, or a stream did not start](N9-searched-frames-and-starts.md)
- [A stabiliser made a frozen camera live](basalt-15-stabiliser.md)
- [`sidelinksink` judged a network camera by stamps that other elements had changed](basalt-2-backlogs-past-the-sink.md)
- [One small picture ended a car's repairs for its whole run](basalt-5-floor-never-rose.md)
- [Timestamps that drifted and were put right excused a queue](basalt-6-corrected-stamps.md)
- [`sidelink seen` said `lost` for video that a failed disk did not record](basalt-7-lost-for-ever.md)
- [A camera that shook was taken for one that shuffles](basalt-8-shaking-camera.md)
- [`run` and `demo` deleted folders that were not theirs](basalt-run-deleted-folders.md)
- [Uplinks that a bridge flooded were billed](bridge-flooded-uplinks-were-billed.md)
- [A disaster left the days that 0.6.0 had closed in doubt](cobalt-1-days-that-an-earlier-release-closed.md)
- [A viewer without repairs held entries for every relay in reach](entries-for-every-relay.md)
- [A car asked about far sites only once in a run](far-sites-asked-once.md)
- [A bill that overlapped a close let a disaster put that day in doubt](ferret-1-bill-beside-a-close.md)
- [`--overwrite` still dropped a site whose number was used again](ferret-2-number-used-again.md)
- [A new fleet waits for a site that was retired before it ran](ferret-3-site-retired-before-it-ran.md)
- [`recover` refused a retired site that had been revoked](ferret-4-recover-refused-revoked-sites.md)
- [A rollback that only one shard showed put a restored day in doubt](ferret-5-stamps-that-stayed.md)
- [The timer leaves the days before a fleet's first bytes open](ferret-6-days-before-the-first-bytes.md)
- [Video with a floor of almost nothing can pass the cap](floor-of-almost-nothing.md)
- [A modem that was routed by a firewall's mark was not used](fwmark-a-marked-modem-was-not-used.md)
- [Notices just ahead of a frame had no clock bound](juniper-1-notices-lacked-the-clock-bound.md)
- [The sweep of a large city took a slow stream's repairs](juniper-2-sweep-took-the-repairs.md)
- [A stream with a low floor lost repairs that it had in 0.6.0](juniper-3-low-floor-lost-its-repairs.md)
- [A change of key blanked a viewer that could not hear its sender](juniper-5-new-key-over-cellular.md)
- [Three faults of keys that no member can tell from honest use](keys-that-nothing-can-tell.md)
- [A fleet that was made anew could not restore its backups](larch-5-new-fleet-takes-its-ledger.md)
- [`doubt` passed over a slow home's record of the loss](ledger-doubt-passed-over-a-slow-home.md)
- [A loss that was made up made `doubt` ignore an earlier day](ledger-made-up-loss-hid-a-word.md)
- [An upgraded relay that went back did not catch up from relays of 0.5.0](ledger-put-back-among-old-relays.md)
- [A founder whose disk had been replaced was taken for a witness](ledger-replaced-founder-as-witness.md)
- [A retired relay that dies early needs a person](ledger-retired-relay-dies-early.md)
- [Another fleet's file from before 0.7.0 can pass for ours](ledger-unmarked-file-of-another-fleet.md)
- [A lost attach cost a second after a long hold](lost-attach-after-a-hold.md)
- [A revocation kept a relay from its new key file](marten-1-key-file-after-a-revocation.md)
- [An older folder still undid failure domains](marten-5-older-folder-unseen.md)
- [Settings that 0.6.0 applied afterwards reached no car](marten-6-undated-settings.md)
- [A stream with no idle budget found a healed relay late](no-idle-budget-slow-search.md)
- [A thin stream fetched every site before its renewal](renewal-waited-for-sites.md)
- [A viewer that restarted had no path until its feedback was heard](restarted-viewer-had-no-path.md)
- [A change of key cost sound viewers their places or their pictures](rudder-1-3-new-key-in-notices.md)
- [Three viewers of a slow stream waited for a healed relay](rudder-4-soundings-came-in-bursts.md)
- [One answer amid a search kept a car's counts from a deposit](search-an-answer-kept-counts-from-a-deposit.md)
- [Large key frames made a stream claim a second place](search-key-frames-claimed-a-place.md)
- [The checker counted two streams that followed each other as two at once](search-streams-that-followed-each-other.md)
- [A dim, noisy loop can pass once after a restart](sketches-miss-a-dim-noisy-loop.md)
- [An open HTTP connection, or a lookup under way, fell back to the modem](sorrel-4-connections-and-lookups-fell-back.md)
- [A one-way burst lost every copy of a viewer's counts](sorrel-5-one-way-bursts.md)
- [What the fixes of the sink, the record and slow turns missed or broke](thistle-1-to-8-second-look-at-the-sink.md)
- [Two streams took the last place together](two-streams-took-the-last-place.md)
- [Sparkles made a frozen camera live](walrus-6-sparkles.md)
- [A turn at a crawl left a wrong heading](walrus-turns-at-a-crawl.md)
- [An edit that was signed before its version was raised made the only folder an older one](garnet-2-signed-before-raised.md)
- [A relay that woke among paused ones brought the path back after 2.2 s](garnet-3-waking-relay-dropped-tries.md)
- [What the fixes of sender reports and of the sink missed or broke](linden-1-to-6-third-look-at-cameras.md)
- [A paused close was trusted across the loss of every disk](plover-1-paused-close-across-a-loss.md)
- [A loss that one car's bill showed was forgotten in the other shards](plover-2-loss-in-one-cars-bill.md)
- [Restored findings put whole days in doubt](plover-4-findings-of-several-backups.md)
- [A relay that missed the last upgrade stayed "not ready"](plover-7-missed-the-last-upgrade.md)
- [What became of the searched seeds that broke the fifth promise](search-seeds-of-the-shared-channel.md)
- [A day that was closed short after a rollback became sure after a second loss](otter-1-to-3-closers-after-a-rollback.md)
- [A lone stream resent little](J39-lone-stream-resent-little.md)
- [The checker excused late first frames, and overlooked starved streams](checker-late-key-frames-and-starved-streams.md)
- [CI hung in the emulated ARM64 tests](ci-hung-under-emulation.md)
- [A relay never synced the ledger file that it started on](hazel-1-copied-ledger-never-synced.md)
- [An encoder's warming up was taken for a fast clock](kestrel-8-warm-up-taken-for-a-fast-clock.md)
- [A camera behind `imagefreeze` was still taken for an overlay](linden-4-camera-taken-for-an-overlay.md)
- [A VPN on a tap was answered over the modem](otter-4-vpn-on-a-tap.md)
- [A bridge's floods were billed if the car had just started, or used a macvlan of it](plover-6-a-bridge-that-knew-no-port.md)
- [A resolver on the car passed a camera's name on by the modem](resolver-on-the-car.md)
- [Streams that began together took more places than were free](three-streams-took-two-places.md)
- [A command that was held up across a rollback erased the evidence of it](wren-1-held-up-command-hid-a-rollback.md)
- [`doubt` left out the shards that showed no loss](wren-2-to-4-doubt-left-shards-out.md)
- [Video with a low floor kept a revoked viewer if it ran under its nominal rate](low-floor-video-under-its-rate.md)
- [An edit that left no trace makes the only folder an older one](otter-5-edit-without-a-trace.md)
- [A relay refused an older folder's city, and took the rest of that folder](refused-city-brought-its-settings.md)
- [A day that one shard showed to be closed after a loss was believed in the others](wren-5-one-shard-knew-of-a-short-close.md)
- [A prompt close after `doubt` left the next day in doubt](wren-6-named-loss-that-a-closer-missed.md)
- [Without reports, a wandering lag is worn away](kestrel-10-wandering-lag-worn-away.md)
- [Uplinks that left by a bridge of one port were never billed](fennel-1-a-bridge-of-one-port-lost-uplinks.md)
- [A camera's name was not sought by the system's rules](fennel-2-names-left-the-systems-rules.md)
- [A VPN's client was reset though the default route was by Ethernet](fennel-6-a-default-route-by-a-bridge-with-a-tap.md)
- [A relay that woke after a long outage was found late](hazel-2-waking-relay-after-a-long-outage.md)
- [A radio that slows after a burst takes a stream past its cap](hazel-3-slow-radio-passes-the-cap.md)
- [Downlinks that wait over 2 s are taken for another program's drops](hazel-4-slow-class-taken-for-drops.md)
- [`sidelinksink` sent damaged and late pictures](kestrel-1-to-7-damage-and-lag-at-the-sink.md)
- [`sidelinksink` missed a source's change of stamps, and wore a lag away](kestrel-9-and-11-stamps-and-standing-lags.md)
- [The ledger's model found a false doubt amid overlapping moves](search-false-doubt-amid-moves.md)
- [A lost answer hides a later one from the bill](search-lost-answer-hides-a-later-one.md)
- [What the last fault search of 0.7.0 found](search-of-0.7.0.md)
- [Seed 309, and four small answers that were wrong or late](search-309-and-four-small-answers.md)
- [After a rollback, a machine that reads only single cars' bills doubts every closed day](wren-10-one-cars-machine-after-a-rollback.md)
- [A closer's slow clock let a short day escape the operator's word](wren-11-slow-closer-escaped-the-word.md)
- [A fleet that was made anew inherited the old one's expiry dates](wren-7-and-8-a-fleet-that-is-made-anew.md)
- [`doubt` beside a running close left that day sure and short](wren-9-doubt-beside-a-close.md)
- [A VPN that only a rule for TCP led into was answered over the modem](fennel-10-vpn-by-a-rule-for-tcp.md)
- [A relay refused the city of a peer of 0.6.0, and took the rest](ibis-3-refused-city-from-an-old-peer.md)
- [A sender of 0.6.0 with no floor keeps its upgraded viewers from asking](ibis-6-old-senders-floor.md)
- [`apply` refused the only folder, and a new relay vouched for an older one](ibis-only-folder-refused.md)
- [The record and its film had a warning that the driver never had](kestrel-12-warning-that-no-player-got.md)
- [Reports that were late, or were set back, misled the car](kestrel-13-to-15-reports-that-change.md)
- [A second look at the fixes of `doubt`](lapwing-2-to-8-second-look-at-doubt.md)
- [A logo from a file ended `sidelinksink`'s pipeline](logo-from-a-file.md)
- [What the last fixes of `sidelinksink` missed or broke](tansy-1-to-12-sink-again.md)
- [Two new rules of evidence withhold some healthy roads](tansy-14-and-15-healthy-roads-withheld.md)
- [A slow stream that falls to its floor in a burst fails over late](sedge-1-fall-to-the-floor-starves-a-failover.md)
- [A `chgrp` at each start made a relay look like a copy](platforms-1-rights-at-each-start.md)
- [A balancer that changed the family of addresses changed the bill](platforms-4-headers-behind-a-balancer.md)
- [The allowance for rounding hid a fivefold overcharge](platforms-7-rounding-hid-an-overcharge.md)
- [Thin streams waited for eight misses after a failover](thin-streams-waited-for-rescues-after-a-failover.md)
- [The relays' counts of frames stood still](frames-that-no-relay-counted.md)
- [A repair that was never billed](lost-downlinks-before-a-kill.md)
