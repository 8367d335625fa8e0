# A flipped bit in the first page left a file unused

**Found by** a model that tested from outside, as closing-9.

**How it showed.** The relay stayed unready, or exited at each start.

**Cause.** Only SQLite's two codes for damage counted.

**Fix.** The header and the columns are checked. A format that is one bit from ours, or over 63, is damage, so no later release may take 7, 13, 21 or
37.

**Test.** `Damage.NoFlippedBitInTheHeaderOrAColumnsName...`.
