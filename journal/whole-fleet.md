# 400,000 cars on separate machines

**Summary.** The ledger of a whole fleet on 30 relays, a continent apart.

**Status.** It is a record of its day.

## The question

One machine of 32 cores carries 120,000 generated cars with few repairs, on ten relays whose shards are a third of their true size. It cannot tell how long a bill of 400,000 cars takes,
whether shards of 1,560 live cars are caught up and moved in time beside a relay's full load of repairs, or whether every car is billed its own count after a region is cut off and a metro destroyed.
The smallest cluster that can is one machine of six cores for each of the 30 relays and its cars, and one for the operator.

## The runs

`bench/ledger/whole_fleet.py` ran three times, for about 100 core-hours. Each relay had four cores, 13,336 cars that began new entries every 7 s, and a day of 13 million entries on its disk. Five regions lay 20 to 80 ms apart, with packets of 1,500 bytes.
In turn, one relay was away for 10 s, every link lost 0.1%, a region of six relays was cut off for 35 s, and a metro of three was cut off for good and its disks deleted. The cars used loopback and had one relay each. There was no video.

The first run had cuts and numbered keys. The second, of 4015b121, had what the first had shown, and named the regions as failure domains. Its script asked for the last bill too late, so **it compared no car.** The third, of fbabf3a2, was shorter.
They are not alternating runs, and the hosts took ever more from the machines: up to 1.3, 2.7 and 3.4 of their six cores.

## Where the time goes

This is the second run from 25 to 288 s, which has bills, merges of runs and the lossy links.

| for each relay | half of the machines | 90% | the last | 0.7.0, at half | the least, and how it is counted |
| --- | ---: | ---: | ---: | ---: | --- |
| ready after its start, s | 2.5 | 2.6 | 2.7 | 3.5 | |
| repairs a second | 54,860 | 54,910 | 54,930 | 50,100 | |
| entries saved a second | 22,120 | 22,170 | 22,450 | 24,960 | |
| sent to other relays, MB/s | 1.56 | 1.57 | 1.58 | 10.5 | 0.5: eight bytes for each car and second, to 4.8 homes |
| written to disk, MB/s | 6.0 | 6.1 | 6.1 | 33.5 | 1.5: 23 bytes for each car and second, at five homes |
| cores of the ledger's thread | 0.21 | 0.24 | 0.25 | 0.6, starved | |
| cores of its store | 0.16 | 0.19 | 0.20 | 0.48 | |
| those two waited for a core | 0.07 | 0.18 | 0.30 | | |
| cores of its workers | 1.01 | 1.11 | 1.21 | 1.44 | |
| the machine's cores: waiting for the disk; for the host; idle | 0.04; 0.58; 2.8 | 0.05; 1.34; 3.35 | 0.05; 2.28; 3.5 | 0.02; 0.40; 0.44 | |
| writes repeated, and shed, a second | 0.6; 0 | 0.7; 0 | 3.8; 0 | 6,100; 4,600 | 0 |
| most memory, MB | 858 | 883 | 894 | 757 | |
| a receipt at p99, in the worst second, s | 2.95 | 3.1 | 8.8 | 10.2 over all | 0.09: a sync and a far round trip |
| repairs lost, % | 0.02 | 0.39 | 6.8 | 1.3 | |

The machines were half idle, and the ledger's threads mostly wait for memory. The last were last because their hosts took their cores.

## What the operator saw

| s | first run | second | third | the limit that we set |
| --- | ---: | ---: | ---: | ---: |
| the fleet's bill: typical, and the worst | 7.1; 9.0 | 5.3; 7.3 | 5.3; 5.5 | 10 |
| the same for this month | | 7.0; 8.4 | 8.0 | 10 |
| the same at rest | 4.5 | 4.4 | 4.7 | |
| the same with 0.1% loss | 8.2 | 4.8, and 7.0 for the month | 7.8 for the month | 20 |
| the first after the region is back | **99** | 4.8 | **31** | |
| one car's bill: typical, and the worst | 0.89; 1.2 | 0.93; **2.2** | 1.06; 1.2 | 1.5 |
| the same while some relays are silent | **4.9** | **5.0** | **5.3** | |
| `status`: typical, and the worst | 1.2; 1.4 | 1.4; **3.0** | 1.4; **2.0** | 1.5 |
| a home that was away for 10 s is ready | **7.1** | **5.8** | **5.8** | 3 |
| the lost metro's shards vote again | 30 | 59 | **103** | 60 |
| cars outside that metro billed to the byte, of 360,072 | all | not compared | 355,324 | |

No sure bill ever fell, and none was above a car's count or below its receipts. In the third run 4,748 cars were short by counts that they still held, and so were all of the lost metro's. The load does not hand those in elsewhere.

## What each mend gained

| mend, after the first run | before | after |
| --- | ---: | ---: |
| a byte of each live entry's key in its car's slot, and prefetching: cores of the store before any bill | 0.18 | 0.14 |
| a tree for each shard in the outbox, and prefetching numbered keys: cores of the ledger's thread | 0.24 | 0.21 |
| the log is read on three threads: a restart until the relay serves, s | 1.7 | 0.8 |
| folds and pulls keep out of a bill's way: the fleet's bill, s | 7.1 | 5.3 |

The machines differ from run to run, and the third gave 0.18 and 0.23 cores again. Keeping live entries by car, sorted, had first made listings cheap and each save dear.

## What is left

- **Healing got slower with each run, and we have not separated the causes.** The failure domains, the hosts and the code all changed. In the third run three relays that had lost 1.6 to 3.2 cores shed writes, and with two homes dead each was needed for a majority.
  But the last 44 homes took 40 s after the cars had gone. Bills of the whole fleet failed meanwhile, after 53 and 64 s, on shards that were moving. Shedding homes then also hurried their pulls. That may have fed on itself, so we took it out.
- **A home is back in 5.8 s.** In the second run it served after 0.8 s, had all missing rows after 2.6 s, and had 31 of its 43 shards at 4 s. Each shard has three pulls in turn, of several round trips each. The last two could go side by side.
- **One thread still accepts, and one commits.** By extrapolation they are full at 60,000 and 80,000 cars for each relay. Only listings and the log's reading have more threads.
- **A relay that is cut off writes 75 MB/s,** since its outbox keeps each total as a row of its own.
- **A silent relay costs every command 4 s,** even one car's bill, which looks at every shard's stamps.
- **The fleet's bill takes 4.4 s at rest.** A dozen round trips are 1.3 s of that, and the command has 5 CPU-s of work. A month is read 38 shards at a time.

## Seven cars that were billed less than they counted

An earlier run on crowded cores had 7 such cars among 13,336. Pausing relays and loads for up to 2.5 s gave none. Two cores for 18,000 cars gave 24, nearly all senders, and short by whole attaches.
Both causes were in the load. It left a stay whose attaches a busy relay had shed, where a real car hands that count in. And when a relay forgot a session that it had shed before its proof, the load never attached again.
With both mended, a run that shed 2,500 attaches billed all 17,500 cars their own counts. `continent.py` now fails if a bill differs by anything but what its car still holds.
