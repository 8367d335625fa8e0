# A narrow MTU made a stream thin

**Found by** a model that tested from outside (link-3).

**How it showed.** At 0.55 Mbps and an MTU of 1,200 there were no repairs.

**Cause.** Our fix for [fragments](crowd-9-fragments.md) planned every probe with the headers of the longest datagram.

**Fix.** Plans use one header. The sender pays for its uploads' fragments, and a receiver pays from its credit for whatever its downlinks cost beyond
what it said on joining.

**Cost.** None.

**Test.** `Billing.FragmentsAreUnderTheCapAndRaiseNoLeastRate`.
