# Viewers of a stream at the least rate could not pay for a record

**Found by** a model that tested from outside, as keys-7.

**How it showed.** At 0.5 Mbps with three viewers, none took its renewal in 30 s, and all went on showing a revoked sender.

**Cause.** Each was lent a few hundred bytes, kept half of that back, and a record is priced at about 380.

**Fix.** A viewer is lent at least 650 bytes, if half of the window allows it. While its path works it keeps back only its next probe, since what it
spends is lent again. The revocation of the sender itself comes by [keys-1](keys-1-revoked-before-it-began.md).

**What lost, and wrong guesses.** The inquiry alone mended the stream with a floor of 40%, but not the one with 25%, and neither's renewals.

**Cost.** At the least rate with three viewers and a floor of 25%, about 800 bytes more of each window are held as credit, and buy no repairs.

**Test.** `ViewersOf.AnHonestSenderKeepItsVideoAndTakeTheirRenewals`, seen to fail without the fix.
