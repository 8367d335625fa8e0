# 400,000 cars on separate machines

**Summary.** The ledger of a whole fleet on 30 relays, a continent apart.

**Status.** It is a record of its day.

## The question

One machine of 32 cores carries 120,000 generated cars with few repairs, on ten relays whose shards are a third of their true size. It cannot tell how long a bill of 400,000 cars takes,
whether shards of 1,560 live cars are caught up and moved in time beside a relay's full load of repairs, or whether every car is billed its own count after a region is cut off and a metro destroyed.
The smallest cluster that can is one machine of six cores for each of the 30 relays and its cars, and one for the operator.
