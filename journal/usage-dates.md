# Whose clock dates a byte

**Replaced in part** by [second-counts.md](second-counts.md).

**Decision.** Bytes belong to the day on which they were sent. Whoever sends a datagram decides its day, and names it in
the header. A relay takes the time from its own clock unless its cars outvote it, and cars follow their relay. Built in 6a24323, and made proof against any
number of wrong clocks in 13e8462.

**Status.** It stands in part. A datagram still names its day. The vote of clocks is gone.

[Tallies](ledger-tallies.md) have since replaced the vote and the relay's check.

## The problem

A stream's id held the day by its sender's clock, and every party filed under that. A sender that booted in 1970 put its receivers'
and the relays' bytes there. A stream that ran past midnight also went on adding to a day that an operator might have closed.

Two questions are separate: which clock to believe, and how two ends that count the same datagram come to file it under the same day.
If they do not, the larger of their two counts is taken twice, once in each day.

## The same day at both ends

Only the last of these was built at first. The others fell to an argument, not a measurement.

| option | why not, or why |
| --- | --- |
| each end goes by the agreed time | what is in flight at midnight is billed twice. Two packets are over 0.1% of a small run |
| the stream's day, settled when a relay first answers | a stream may last all day, so a closed day would keep growing |
| a session has one day, and cars attach anew at midnight | 40,000 handshakes in one second, and a lost answer is still filed twice |
| the receiving end does not count near midnight | it needs clocks that agree to within the guard, and removes the second copy just then |
| bill the difference of running totals over days | a day's total could fall when an earlier one grows |
| the day modulo 3 in each datagram | costs no byte, but holds only while the two ends are within a day of each other |

The ledger's key did not change: a row is filed under the stream's id with the day of its bytes in the top 16 bits.

### Two wrong clocks

The outside check ran a relay 3 days behind with its only car 40 days ahead, and saw 32 kB billed twice. We had taken that for a corner. But when
most clocks of a small city jumped about (`ManyWrongClocks`), 7 of 12 seeds billed bytes twice, and the worst bill was 26% too high.

| option | why not, or why |
| --- | --- |
| a date for each site in the car, and a relay ends its sessions when its date jumps | not built. Datagrams in flight at the jump still split, and a change of date would cost a failover |
| both ends carry the handshake's time forward, and keep the two bits | not built. It still rests on clocks: a suspended machine's monotonic one loses days |
| two more bytes in every datagram | not built. An upload is already 1,232 bytes, so every packet would shrink |
| **the whole day in the top 16 bits of the datagram's stream** | those bits held the day on which the stream began, which nothing needed. Each end files under the very key that the datagram carries, so no clock comes into it. The attach lost a byte |

It also removed a rule at both ends. A date could not change while datagrams were queued, since one that is taken back must come off its own day.
Now that day is read from the datagram.

A whole day would let altered software put its uplinks in any year. So a car dates each session by the time that its handshake gave, and the
relay drops what is over a day from that, as `misdated`. The test is against the session's time and not the relay's present date, so an honest
car's repairs never stop because a clock jumped. That left [a hole](independent-audit.md#a-third-reading), so a session whose time
outvoted the relay's clock is now held to the present date too.

All 12 seeds now pass. So did the ledger in 1,500 search seeds from 13000000, with the search altered to give every seed many wrong clocks on top of its faults.
The search as it stands does that in some seeds.

## Which clock

A median over relays was the first idea. It fails in a city of one or two, and for a relay that restarts while cut off; and relays
no longer ping each other. But every stream has two cars. They swap clock readings in the join and the welcome, on the free link,
and a handshake brings both to the relay. So the very first handshake has three clocks, and a car's vote is the time that two agree on.
It costs 13 bytes a handshake.

- Votes are kept against the relay's monotonic clock, so they still count when its wall clock jumps hours after the last handshake.
- Only a proved handshake votes. Otherwise anyone could play two old ones to a fresh relay, and set its date back.
- Readings before 2025 agree with nothing: cars that boot together without a time would otherwise be a majority.
- The witness is never a relay's time. A wrong relay would then confirm itself.

**A wrong guess.** We let the relay count a handshake from a car that had no date yet, under the day of its answer, expecting the car
to do the same. 5 of 300 seeds then billed one twice: with many wrong clocks two relays disagreed, and the car had dialled both. Now
only the car counts those bytes.

Seed 7502793 found its relative. A car stored a handshake without a date, learnt the date, reported it, and was killed before its next store.
The next run dated the stored copy after midnight. Such bytes then waited 1.5 s before they were reported, which a slow or failing disk could outlast.
Since 725a0cf they wait until the driver says that the dated copy is on the disk, and not at all if no undated one was ever stored.

The outside check found another. A car's peer had had a wrong clock when they met, and the car then came alone to a relay that had restarted three days behind. Three
clocks disagreed, so the relay's stood, and 24 kB were billed twice. A car whose own clock has been confirmed, by a relay too, now brings that as its witness. A wrong relay
still cannot confirm itself, since the car's own clock must agree.

## Three late findings

**Undated bytes in two statements.** Search seed 40020039, one of 44,000, billed 146 bytes twice. We first suspected the relay that had no date, but both ends
had filed them under the same day, in 1970. The fault was in closing. A closer took in undated entries if every other ballot that it saw was one that it had outbid.
But an outbid closer's acceptance can land late, and a third closer then decides that statement, while the second still wins its other days.

| option | why not, or why |
| --- | --- |
| the closer gives up if it loses any of its days | not built. Its other statements are accepted by then, and the next closer must adopt them |
| **take them in only if no other open day has another closer's ballot** | of two closers, one always sees the other. After an interrupted close of several days, undated bytes wait for the next close |

One closer also takes a car's undated entries into only one of its statements, since the car's first day is read anew for each.

**The checker was wrong once.** In seed 40006967 a restarted car, whose peer's clock showed another day, stored its first handshake undated, as the manual says. The
checker held that it knew the date, because an acknowledgement had reached it. That one was for its previous run, and it could not read it. Only an acknowledgement
of the present run's report now counts.

**A relay's old time.** The outside check put a relay's clock right and then stepped a car's. No two of the car's readings agreed, so it fell back on the relay's
greeting, and 2,106 bytes went to a wrong day. The car now carries the time last agreed forward on its monotonic clock. A new greeting would have cost bytes, and would
not cover a peer's old reading.

## Credentials

They still expire by the machine's own clock, since a time that members vote on would let expired members vote themselves back in. A clock
that runs far ahead therefore shuts its machine out. That was silent, counted as forgery. Now a genuine credential that fails only for
its age is logged with both dates, and counted apart.

## What is left

- A car whose clock disagrees with its peer's, and which stops before any relay answers, files its unanswered handshakes under its next drive.
- Two cars that are wrong in the same way outvote a relay that has no others. So does one with altered software, until a second car attaches.
- With two or more wrong clocks, bytes can be under a wrong day. A session keeps a wrong relay's date for its uplinks until the next handshake.
- A clock that is under 5 s off is believed.
