# One car's bill was read in one piece

**Found by** the project itself, which listed it as a limit. It is J29.

**How it showed.** A car with several hundred thousand lines took memory without bound, in the command and in a relay.

**Cause.** Bills were sliced only by car.

**Fix.** A car that is over a slice by itself is read a few days at a time. Undated bytes could move between two such reads, and be billed twice or not at all. So their
days and the closed days are read before and after, and the bill is unsure if either has changed.

**Cost.** One car's bill by stream or site takes up to five more questions. A bill of over 10,000 lines for one car must be asked for again if one of its days, or an
earlier one, is closed meanwhile. One car's single day is still one piece.

**Test.** `OneLongBill.*`, both seen to fail without the fix.
