# A relay asks for revocations before it serves anyone

**Decision.** At every start, a relay asks other relays for the fleet's records, and merges them before it makes its core or opens its port for queries.
It waits half a second for peers that are silent.

**Status.** It stands. The other options were weighed on paper, and not built.

## The problem

[Deliveries](delivery.md) are only pushed, and a courier visits one relay every two seconds. The [check from outside](outside-check-release.md) found that a relay on an empty disk was ready,
and answered a revoked operator, for 1.8 to 5.8 s. The same was true of an old disk, and of a relay that had merely been down.

## The options

| option | objection |
| --- | --- |
| Admit nobody until a peer has answered, or the ledger has caught up. | A relay whose peers are all down, or run 0.5.0, must give cars a path within 2 s. |
| Do that only on an empty disk. | An old disk and a long stop look like a sound disk. A first start would need a second relay. |
| Serve with a gate that opens later. | Every worker and the port for queries would need that state. A core that does not exist yet admits nobody. |
| Fetch all four editions first. | The credentials are 63 MB, and only the records decide who gets in. The records also carry revocations that came to a peer as a file. |
| Ask every relay. | That is 360,000 handshakes when 600 start. |
| Stop at the first answer. | Relays that were down together would reassure each other. |
| Ask 32 at once, neighbours first, and another for each that fails. | In a larger city, 32 that are silent or stale hide the rest. This was built. |

Only a peer whose city differs is asked for its records, and only two of those that have the same one. One alone could be a stolen relay that leaves some out.

## Missed rotations

The first plan used the couriers' connections as they were. But `apply` never changes a relay's own files, so after a rotation an empty disk knows only a retired key.
It would have refused every peer's certificate, and every peer would have refused its own. So the server's certificate now carries the changes of keys too, and a relay's
credential from a retired key may read the stamps and the records, which are no secret. It can give nothing, and cannot take a depot's turn.

## Measured

These are the seconds from starting a relay on an empty disk until `/health` answers, over loopback on five cores. The two builds alternated, three times each.

| city | before | now |
| --- | --- | --- |
| 40 sites, all running | 0.05 to 0.07 | 0.15 to 0.19 |
| 40 sites, all others paused | 0.04 to 0.05 | 0.55 |
| 40 sites, of which three run and have 80,000 more revocations | 0.04 to 0.05, without them | 0.24 to 0.35, with them |
| 600 sites, of which none runs | 0.19 | 0.36 to 0.40 |
| 600 sites, of which one runs | 0.15 to 0.20 | 0.34 to 0.45 |

Just after the start, the relay held 2 to 9 MB more, and 14 MB more with those revocations. We did not start 600 relays together.

## What is left

- A relay that nobody answers cannot tell a missed revocation from none. That is among the [requirements](../docs/requirements.md#keys). One that was paused or cut off [now asks too](merging-at-every-visit.md).
- A record is believed only if its key had no successor by then. So a revocation that an old folder signed after a rotation comes only with the delivery.
- A relay that learns that its own credential's key is retired, and is restarted in the seconds before its renewal comes, needs `credentials.csv` to start.
