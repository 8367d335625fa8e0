# Alerts that fire when repairs stop

**Decision.** A cut is told from a quiet night by how the last streams ended. Repairs that buy nothing are found by frames lost against frames rescued. This stands.

## The problem

With all cellular cut for 34 minutes, misses rose from 0.3 to 14% and nothing fired: the only alert on video needs reports, which those cars cannot send. With only large datagrams dropped, 14 MB rescued
nothing, and misses stayed under that alert's 15%.

## A cut, against a night

| option | why it lost |
| --- | --- |
| No cars, or far fewer than a moment ago | A fleet of three cars does that every evening. It stands for 100 cars or more, as `CarsVanished`, which also finds the loss of one carrier. |
| Sessions that end without a last report | Every handoff and every standby relay leaves one. |
| The fall in cars against last reports, over a minute | With streams of under 80 s, the reports from before the cut hide it. |
| **The same, for only those sessions that fell silent within 2 s of the relay's last word from any car** | |

A relay judges that when it forgets a session, 20 s later, with two counters. Only senders that had viewers count as lost, so stopped streams do not page, and nor does a leader that is switched off hard, since its viewers go on searching.
The alert then refers to itself, to keep firing until a car is back.

## Repairs that buy nothing

Rescues under a fiftieth of the lost frames, while over 2% are lost. Frames that were missed with repairs off, or for the camera or a full channel, are left out, or every monthly limit would page.

## Measured

Real Prometheus 2.42 with the shipped rules and 15 s between scrapes, three relays and two cars in network namespaces, on a shared machine (`SIDELINK_ALERTS_SPEED=1`, `tests/programs/test_alerts.py`).

| fault | 0.7.0 | now |
| --- | --- | --- |
| cellular datagrams over 600 bytes are dropped | nothing in 34 minutes | `RepairsRescueNothing` after 170 s |
| all cellular is cut | nothing in 34 minutes | `RepairsCutOff` after 105 s |
| the viewer parks, or a limit stops repairs (with the rules twelve times as fast) | | no page |

Two cars with one key are found by a run that is heard 10 s after a newer one began. That needs both at one relay. The ledger's homes see both runs wherever they drive, so they could find the rest.

The dashboard's queries are run against that Prometheus. Neither Debian nor the conda-forge packages that we could get have Grafana, so its layout has not been seen.

## `status`, and repairs that buy nothing

`status` now has the console's finding too, over the relays' last half minute. As a cut ends, its frames are reported all at once, and would look the same. We first left out all frames whose cause is `no_relay`, and the real test then never failed:
with large datagrams dropped, 24 of 47 lost frames had that cause, since the sender stops repairing. So the finding is withheld only if over four fifths have it.

## A car that missed a rotation

Relays do not answer a retired key, and cars cannot read its questions, so nothing can tell it. It does hear offers that name the other chain of radio keys and are noise under its own. It is not ready after 2 s of those, unless a relay has answered it or it has read any offer since it started.
Another fleet's cars can give the same sign, so the reason says that, and it lapses after ten minutes. Such a car that is alone, or among others like it, still says that it is ready.

## Prometheus's own default

Those runs scraped every 15 s. With the manual's config, which scrapes once a minute, a model that tested from outside found that no page fired: a rate over one minute has one sample, and an increase over two was
true for one evaluation, where `for: 1m` needs two. Rates now span 150 s, and the increase 4 minutes. `test_alert_rules.py` first passed the old rules, because its samples fell exactly on the windows' edges. With samples
61 s apart it failed the three alerts, and passes now.
