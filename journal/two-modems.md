# Two modems gave wrong bills, so a car has one

**Status.** Lost. `git show cffd3fd2:journal/two-modems.patch` gives the code, as a patch on d5f1fe91. A named modem still never fails over to another.

With [two relays](two-relays.md), another modem is only another address, so the paths did not change. A car kept to one modem until it went down, or brought nothing for
550 ms while an answer was owed. The idle one was not probed, since that would be billed.

| way to bill each SIM | outcome |
| --- | --- |
| Mark the leg's site | Not built: a relay of 0.5.0 counts under the plain site, so bytes would be billed twice. |
| Let only the car count the second modem's part | Not built: it cannot tell to which address a lost downlink went. |
| Both ends count that part, as two more counts of an entry, and uplinks say which modem they go by | Built. |

In one run of real processes over IPv4, three silent modems were left after 0.71 to 0.72 s, and four SIMs' bills equalled tcpdump's counts to the byte.

**Why it lost.** About 100 of 500 seeds of the fault search drew two modems. Six billed about 60 to 135 bytes of the second SIM's to the first, and one kept a silent modem.
The first SIM was billed what the second's count left of the total, so any count that raises a total without its part misbills. A car's copies of its relays' counts and a try's
other leg had no such part. No case was traced to its datagram, and a wrong bill is worse than a missing feature.
