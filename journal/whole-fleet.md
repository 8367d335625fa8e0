# 400,000 cars on separate machines

**Summary.** The ledger of a whole fleet on 30 relays, a continent apart.

**Status.** It is a record of its day.

## The question

One machine of 32 cores carries 120,000 generated cars with few repairs, on ten relays whose shards are a third of their true size. It cannot tell how long a bill of 400,000 cars takes,
whether shards of 1,560 live cars are caught up and moved in time beside a relay's full load of repairs, or whether every car is billed its own count after a region is cut off and a metro destroyed.
The smallest cluster that can is one machine of six cores for each of the 30 relays and its cars, and one for the operator.

## Seven cars that were billed less than they counted

An earlier run on crowded cores had 7 such cars among 13,336. Pausing relays and loads for up to 2.5 s gave none. Two cores for 18,000 cars gave 24, nearly all senders, and short by whole attaches.
Both causes were in the load. It left a stay whose attaches a busy relay had shed, where a real car hands that count in. And when a relay forgot a session that it had shed before its proof, the load never attached again.
With both mended, a run that shed 2,500 attaches billed all 17,500 cars their own counts. `continent.py` now fails if a bill differs by anything but what its car still holds.
