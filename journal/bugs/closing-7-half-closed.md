# A half-closed day gave sure bills

**Found by** a model that tested from outside, as closing-7.

**How it showed.** It was closed for three cars and open for five.

**Cause.** Each shard was judged alone.

**Fix.** The fleet's bill is unsure while a day is closed in only some shards. One car's bill is judged by its own shard.

**Test.** `Restoring.ADayThatOnlySomeShardsHaveClosedIsHalfClosed`.
