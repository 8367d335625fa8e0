# Signing the city file, and a key that only reads

**Decision.** The fleet's newest key signs the values of the city file, and a member's key file says whether it demands that. A new role,
`reader`, asks the relays everything and writes only rows that a relay has signed for it.

**Status.** It stands. All options below were weighed on paper, and only the chosen ones were built.

## The city file

**Problem (J25).** Only the records in the file were signed. Whoever handled a copy could put their own key in a relay's place.

| where the signature goes | verdict |
| --- | --- |
| a new key in the file | 0.5.0 refuses keys that it does not know, and one file goes to cars of both releases |
| a record of a new kind, with the file's hash | 0.5.0 passes over it, but its cars would pay cellular bytes to fetch one for every edit |
| a second file | every script that delivers the city file would need a change, and the two could be read half delivered |
| **a comment line** | chosen. It signs the values and not the text, so other line ends or a tunnel for queries do not spoil it |

A signature is worth little if it can be cut off, so a member must know that its fleet signs.

| how it knows | verdict |
| --- | --- |
| a mark in its credential, which renewals would spread | the 142 bytes have no spare bit, and 0.5.0 must check them |
| it remembers the first signed file | a car must start with a hung disk, and an operator's machine has no data folder |
| **a line in its key file** | chosen. Keys from before stay open to an unsigned file until someone adds the line |

The manual has always let an operator edit the file and run a trial fleet from the same folder. Refusing that would guard nothing, since
`fleet.key` lies there. So the file beside the key counts as the original.

## Readers

**Problem (J24).** Any key that could read a bill could write any row, since a bill writes back what too few homes hold.

| option | verdict |
| --- | --- |
| a reader writes nothing back | a later bill could be lower than its own, which breaks promise 4 |
| a reader waits until the homes agree | a bill would wait for the homes' own comparison, and fail while they cannot reach each other |
| the home asks the other homes for the rows | a relay would become a client of the query service, with its timeouts |
| every answer is signed, and the reader hands answers on | it would have to keep whole answers until it knows what to write back |
| **a voucher: a home signs a write of its own copies, on request** | chosen. It costs two more requests, only where homes differ, and the code that reads bills did not change |

We meant to add a third role for the closing timer. But whoever closes a day writes its statement, and so can state any bill. Such a
role would have promised a safety that it did not have.

A reader still writes its machine's stamps. With altered software it could raise another machine's, and so hide the loss of every disk from that machine.
