# Whose clock dates a byte

**Decision.** Bytes belong to the day on which they were sent. Whoever sends a datagram decides its day, and says so in two bits of
the header. A relay takes the time from its own clock unless its cars outvote it, and cars follow their relay. Built in 6a24323.

## The problem

A stream's id held the day by its sender's clock, and every party filed under that. A sender that booted in 1970 put its receivers'
and the relays' bytes there. A stream that ran past midnight also went on adding to a day that an operator might have closed.

Two questions are separate: which clock to believe, and how two ends that count the same datagram come to file it under the same day.
If they do not, the larger of their two counts is taken twice, once in each day.

## The same day at both ends

Only the last of these was built. The others fell to an argument, not a measurement.

| option | why not, or why |
| --- | --- |
| each end goes by the agreed time | what is in flight at midnight is billed twice. Two packets are over 0.1% of a small run |
| the stream's day, settled when a relay first answers | a stream may last all day, so a closed day would keep growing |
| a session has one day, and cars attach anew at midnight | 40,000 handshakes in one second, and a lost answer is still filed twice |
| the receiving end does not count near midnight | it needs clocks that agree to within the guard, and removes the second copy just then |
| bill the difference of running totals over days | a day's total could fall when an earlier one grows |
| **the day modulo 3 in each datagram** | exact, costs no byte, and holds while the two ends are within a day of each other |

The ledger's key did not change: a row is filed under the stream's id with the day of its bytes in the top 16 bits.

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
The next run dated the stored copy after midnight. Such bytes now wait 1.5 s before they are reported.

The outside check found another. A car's peer had had a wrong clock when they met, and the car then came alone to a relay that had restarted three days behind. Three
clocks disagreed, so the relay's stood, and 24 kB were billed twice. A car whose own clock has been confirmed, by a relay too, now brings that as its witness. A wrong relay
still cannot confirm itself, since the car's own clock must agree.

## Credentials

They still expire by the machine's own clock, since a time that members vote on would let expired members vote themselves back in. A clock
that runs far ahead therefore shuts its machine out. That was silent, counted as forgery. Now a genuine credential that fails only for
its age is logged with both dates, and counted apart.

## What is left

- A car whose clock disagrees with its peer's, and which stops before any relay answers, files its unanswered handshakes under its next drive.
- Two cars that are wrong in the same way outvote a relay that has no others. So does one with altered software, until a second car attaches.
- A relay 3 days behind and its only car 40 days ahead: no two clocks agree, the car takes the relay's date to its next relay, and the
  day mark cannot span that gap. The outside check saw 32 kB billed twice. A date for each site in the car would mend this case, but
  not a relay that is outvoted in mid-session; that also needs the relay to end its sessions when its date jumps. Neither is built.
- A clock that is under 5 s off is believed.
