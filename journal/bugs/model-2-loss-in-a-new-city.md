# One lost disk in a new city was taken for a loss of all

**Found by** `LedgerModel`, in about 1 of 70 fresh seeds of the model that loses disks one after another. The last search had not run that model.

**How it showed.** A relay lost its disk while a new city was catching up for the first time. A loss of every disk was recorded, so that day's bills were in doubt for good.

**Cause.** A witness said that the shard had been seen with a majority of its homes. The relay had merged those homes earlier, while they were still empty, and their later hellos
were held up. Empty disks of a shard that has begun count as lost.

**Fix.** When a relay learns that a shard has begun, it merges its homes again. One that has the shard by then says so in its reply.

**What lost,** on paper. A witness that counted only homes which it knows to have restarted could miss a real loss, if it has yet to hear from them.

**Cost.** At most one more comparison of digests for each shard of a disk that was lost.

**Test.** `LedgerModel.TheSameWhenADiskIsLostWhileANewCityBegins` has three such seeds, each seen to fail without the fix. It was not tried on real processes.
