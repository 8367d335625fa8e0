# The upgrade turned a doubt of 0.5.0 into a sure, low bill

**Found by** a model that tested from outside. It is tools-3.

**How it showed.** Every disk was put back under 0.5.0, and the cars drove on. After the upgrade a sure bill lacked 20,544 bytes.

**Cause.** Only the daily totals in `bills-seen.txt` were compared, and new bytes make those up.

**Fix.** Every sum in the file is compared: those of cars, streams, legs, adjustments and undated bytes too.

**Test.** `Stamps.LaterBytesHideNoLossFromTheLastReleasesFinerSums`. Two older tests wrote a made-up leg into the file and expected it to be ignored. That line is
gone from them.

**Cost.** Until the first bill of the whole fleet, one car's bill compares every shard. A day that was closed twice under 0.5.0 can raise a needless doubt, if that
lowered an adjustment.
