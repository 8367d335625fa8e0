# What the fixes of the sink, the record and slow turns missed or broke

**Found by** a model that tested from outside. They are thistle-1 to 8. Five were caused by those fixes.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1 | Five stalls of 4 s let pictures of 8 s through. | A picture waits in the driver for several gaps, and only one was measured. | Gaps over 300 ms add up. | only the finder's script |
| 2 | A red light took the leader's heading. | We had taken headings that follow one another for movement. Real noise lasts, and ours was white. | That rule holds only above 0.3 m/s. | `SlowTurns.NoiseThatLastsDoesNotTakeTheHeadingAtARedLight` |
| 3 | A backlog that grew by 7 ms a second reached 0.37 s. | Any lag that moved little in 2 s was forgiven whole. | Only a sudden step is forgiven, by its own size. | `RtpLagTest.ALagThatCreepsIsNeverForgiven` |
| 4 | A camera that spreads a picture over 20 ms had no video. | Each packet was compared with the first of the quickest picture. | First packets are compared, and the rest have 35 ms. | `RtpLagTest.APicturesPacketsMayBeSpreadButNotStalled` |
| 5 | A leader that had turned at a crawl was still shown. | Whole degrees, or noise, broke the chain of headings. | The heading is in doubt once the mean velocity of the last 8 s is clearly off it. | `SlowTurns.OneAtACrawlLeavesNoWrongHeading` |
| 7 | An overlay of 2 pictures a second withheld the camera. | Every input of a mixer was judged as a camera. | One that declares under 10 a second is left out, if there is another. | `test_a_slow_overlay_does_not_withhold_the_camera` |
| 8 | `seen` had no answer while no car was ahead. | Such an output wrote no line each second. | It does. | `test_seen.py` |

**Cost.** A car that has turned at a crawl has no heading until it drives on. With noise of 0.1 m/s that lasts 10 s, so have half of the cars after 90 s at a red light, and with 0.05 m/s none.

**Left.** thistle-6: a change of floor begins a new stream. The sender's budget is built on one floor, and waiting for the viewers to leave would keep the stream thin.
Noise still hides some turns: of 300 at 0.22 m/s, up to 50 end wrong with the worst noise above, where 214 to 300 did.

**The checker.** The same review found that a slow start was still excused by a doubt of clocks while a relay had failed. It no longer is, by reading only.
