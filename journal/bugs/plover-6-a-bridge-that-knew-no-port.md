# A bridge's floods were billed if the car had just started, or used a macvlan of it

**Found by** a model that tested from outside. It is plover-6, and the rest of [an earlier bug](bridge-flooded-uplinks-were-billed.md).

**Only the fix for VLANs and macvlans stands.** The wait that is described here [lost bytes behind a bridge of one port](fennel-1-a-bridge-of-one-port-lost-uplinks.md), and was undone. That entry names today's tests.

**How it showed.** The modem was one of a bridge's two ports, and was reset. Sure bills were up to 43% too high if the car started meanwhile, or sent through a VLAN or macvlan of the bridge.

**Cause.** A gateway with no known port was taken to be reached. Only the bridge's own neighbours had ports at all.

**Fix.** A VLAN, macvlan or ipvlan is followed down to its bridge. An uplink for a gateway with no known port has no fate until the gateway is heard, or anything arrives at the modem's socket.
It has then left if the gateway's port was already forwarding when it was sent. If the bridge still names no port, every port that forwards must have done so then. Relays send only in answer, and do not wait.

**Test.** `BridgedOutflows.LeaveOutWhatIsFloodedByASocketThatOpensDuringAReset`, `LeaveOutWhatIsFloodedBelowAMacvlan` and `GoByAnswersIfTheBridgeNeverLearnsItsGateway` failed before. The tester's script was not kept, so `Bridged` in `test_bills.py` repeats both cases on the real programs:

| case | before | now, in five runs |
| --- | --- | --- |
| The car starts during the reset. | 9,597 bytes for 4,563 | exact |
| It uses a macvlan. | 35,283 for 11,500 | exact |

No VLAN or ipvlan was tried.

**Options that lost,** none of which was built:

| option | why not |
| --- | --- |
| Refuse a bridge of several ports | During the reset it has only one, which is the wrong one. |
| Send nothing until the gateway is heard | A gateway whose hardware address is fixed or remembered has no reason to speak first. |
| Leave out all that has no known port | A bridge that does not learn would hide every lost uplink. |

**Wrong guess.** The macvlan's bill first seemed 652 bytes too high after the fix. The test counted downlinks in the car, which misses those that come during the reset. It now counts them at the carrier.

**What is left.** A bridge in another network namespace cannot be seen.

**Cost.** A car that stops before it has heard its gateway or a relay bills none of those tries, though they may have left. `BridgedOutflows.KnownBugANewSocketThatHearsNothingCountsNothing` shows that. Beyond 10,000 waiting uplinks, the oldest are left out.
