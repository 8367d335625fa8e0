# What an edition follows

**The problem.** Every version was a count, and a folder from a backup counts from where it was. So it could pass the relays and undo their
changes (changes-11), or give other contents a number that cars already held (suspects-10, changes-21). Members of 0.6.0 must go on reading
every signed format, and refuse one with a further field.

None of the options that lost was built, so they have no numbers.

## The city

| option | verdict |
| --- | --- |
| A parent's digest in the edition's head | It would let relays refuse a fork themselves, but 0.6.0 cannot read such a head. |
| An `applied-city` file, as the other parts have | Cities also reach relays as copied files, and would be taken for a stranger's. |
| A list of whole digests | A relay's digest changes when it merges a revocation, so an honest folder would be refused. |
| **The layouts by version, in a remark of the city file** | Chosen. A layout leaves out the records. The list goes back with the file, and grows only when sites change. |

`--overwrite` begins the list anew, or a relay that was down meanwhile would refuse the next `apply`.

## The settings

| option | verdict |
| --- | --- |
| A car names its slip's digest | A car that is ahead of a restored folder still takes nothing, and one between two relays that differ would change back and forth. |
| The time as the version | It is the simplest, but operators and their scripts read small numbers. |
| **The time as the rank, and the count as a value** | Chosen. Cars of 0.6.0 order by the same field, and pass over the value. |

Relays still order editions by the count. If they went by the time, an older folder that met one stale relay would win everywhere, and nobody
would be told. As it is, the relays stay apart, and `status` exits 1 until the operator chooses.

## What is left

A folder that hears only stale relays, and has counted past the others, still wins. It then needs half of the relays to be stale or the others
to be silent. Sites' slips still go by the city's count, so a car can be ahead of a folder and relays that were all put back.
