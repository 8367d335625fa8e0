# Disks that were put back unseen counted as sound

**Found by** a model that tested from outside. It is suspects-1 and suspects-2.

**How it showed.** Three of five homes acknowledged alone. Two were then put back, and the third was done without, or came back empty. Bills exited 0 with 4,306 of 131,110 bytes, and with 3,934 of 141,696.

**Cause.** A disk counted as sound unless a witness said otherwise, and the only witness was the third disk.

**Fix.** A restarted disk is suspect if its folder is a copy, or, for `recover`, if a running home heard nothing from a majority. Suspects count once they make a majority with lost disks. `recover --none-put-back` is the operator's word against that.

**What is left.** A snapshot of a whole disk, taken after its last hello, is bit for bit the disk of a relay that lost power then. So two of those beside an empty disk are the same as three power cuts and one lost disk, which the ledger promises to cover with sure bills. No rule can give both the right answer.

| option | why it lost |
| --- | --- |
| Doubt whenever restarted and lost disks make a majority | On paper. One lost disk in a power cut would put every open day in doubt for good. |
| Let the silence count for an empty disk too | On paper. The same, whenever one relay outlives the power cut. |
| Let `recover` always ask for `--none-put-back` | On paper. It is sound, and is one line in `Recovery::is_suspect`. But every use of `recover` within the cover would be refused as it is documented, which operator-12, epochs-4 and epochs-5 forbid. |

**Test.** `SuspectDisks.*` and `test_snapshots.py`. `KnownBugOfSnapshots.*` shows what is left, after [a second fix](suspects-1-splits-that-were-forgotten.md). One test had demanded the low bill. The scenes of `LateWitnesses` now give the operator's word, since `recover` rightly refuses them.

**Cost.** `recover` needs the new flag if a majority was down while another home ran. A folder that is moved by copying while another disk is lost can raise a doubt, though nothing is missing.
