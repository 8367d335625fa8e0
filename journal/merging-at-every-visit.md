# Relays merge their revocations at every visit

**Decision.** Whenever one relay visits another, they compare a digest of their records, and each takes those that it lacks. A relay rests between visits only once it has been answered.

**Status.** It stands. The other options were weighed on paper, and not built.

## The problem

[Deliveries](delivery.md) carried only editions, and only to the relay that was visited. Three faults followed, and each was shown on real relays.

- A revocation from an older folder is in no edition. A relay that `apply` could not reach never got it while it ran.
- A relay that had been down got it [as it started](asking-at-the-start.md), and then refused the delivered city for lacking it. So it kept its old sites.
- A relay that was paused or cut off, or whose peers were slow as it started, waited until some other happened to visit it.

## The options

| option | objection |
| --- | --- |
| Make the records a fifth edition. | An edition has one version and one signer, and two folders would fork it. |
| Keep a queue of the relays that `apply` missed. | It is lost with its holder, and misses a disk that goes back. |
| Compare the digests of the cities in use. | Those also differ by sites, so a history of 500 kB would be read for nothing. |
| Compare a digest of the records, and merge both ways. | It costs 33 bytes a visit, and the whole history when the digests differ. This was built. |
| Have every relay visit, even in a fleet that only copies files. | A relay refuses to reload a city file that lacks a revocation in force, so such a fleet would meet new refusals. Visits begin with the first delivery, or with a start at which a peer was silent. |

Two sets can differ for good, since a relay believes nothing from a key that has a successor. So a relay remembers the two digests of a merge that gave its peer nothing.
Our first draft remembered every merge, which would have passed over a peer whose disk went back to the same state.

A delivered city is still refused if it lacks a revocation of the relay's own file or of its last delivery, which marks an older folder. Records that came alone are added to it.

## Measured

These are the seconds from a relay's return until it had a revocation that was applied in the 26 s that it was away. There were 12 relays on loopback, and both builds ran side by side on five busy cores.

| fault | before | now |
| --- | --- | --- |
| all its packets dropped | 0.15, 0.41, 0.56, 0.81, 0.98, 2.8, 3.7 | 0.00, 0.10, 0.12, 0.37, 0.61, 0.84, 0.90 |
| paused | 1.5, 2.0, 2.3, 4.3 | 0.03, 0.07, 0.07, 0.08 |

With 400,000 cars and 30 relays on those cores, `apply` took 1.6 to 2.1 s for a revocation before, and takes 1.5 to 1.9 s now, in six each. A renewal moved 1.86 GB twice before,
and 1.91 and 2.02 GB now. We did not trace that difference.

## What is left

- A relay that is cut off cannot know what it has missed, and must serve. That is among the [requirements](../docs/requirements.md#keys).
- One that wakes could tell so from its clock, and admit nobody for half a second, as at a start. Every worker and the port for queries would need that gate. It is a [known issue](../docs/known-issues.md).
- A relay that has been down for both steps of its own key's rotation does not start with the last key file alone. It needs the city file too, as does one whose key file a newer fleet key has signed.
- Until `apply --overwrite`, relays that have an older folder's revocation refuse a reload, since no city file has all that is in force.
