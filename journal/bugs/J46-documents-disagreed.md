# The documents disagreed, or promised less than the brief

**Found by** a model that listed what the brief and the documents promise. It is J46, with that list's last two sections.

**How it showed.** Two pages, or a page and a header, said different things of one behaviour.

**Cause.** Each had been written when its feature was, and only one was changed afterwards.

**Fix.** The tables give each verdict. A promise was not weakened to fit a bug: it stands, and the bug has a row in the README's known issues.

**Test.** None reads the documents. The ids name expected failures.

## Where two disagreed

| line | the subject | verdict |
| --- | --- | --- |
| J46 | The promises had no exceptions. | They stand. The page now has the exceptions that are part of them: a wrong shared clock, the ledger's margins and the cap's precedence. |
| J46 | A lying clock cost more than the least delay. | The promise stands. What is left is J17. |
| J46 | Each failing seed had four faults or more. | That is true of the one search that the sentence names, which was of 0.4.0. |
| CO-1 | Nothing is billed without service. | Carriers bill downlinks even then. The header and the settings now say so. |
| CO-2 | A fixed stream is never reduced. | It never lowers its rate. Its picture must still be true and in time, so the channel's page was corrected. |
| CO-3 | Recorded offers hold no place. | That is 0.4.0's changelog, which stays as released. The stronger claim is the aim, and J21 breaks it. |
| CO-4 | Whether to wait for `/ready`. | Wait. The other advice is only for the step from 0.3.0, under which it stands. |
| CO-5 | The default floor is 25% or 40%. | It is 40% for our encoder, which is the stronger promise, and 25% for any other. The settings say both. |
| CO-6 | Late pictures and short bills were reported. | They are bugs, and the promises' page now calls them so. |
| CO-7 | Late pictures were put down to the shared clock. | The manual no longer says so. What is left is K1. |
| CO-8 | Bills that might be short exited 0. | The product was mended, and they exit 1. What is left is J1 and J2. |
| CO-9 | A crash loses no bytes. | No system can bill what no surviving count has. The sentence now says so, and points to the limits. |
| CO-10 | The car ahead is kept through turns. | A car that has turned off no longer shows our road. The header now gives the 45 degrees and the 8 s. |
| CO-11 | A narrow frame covers less. | It covers the whole view. The header was corrected. |
| CO-12 | The library does what the local API does. | It does less, and the documents now say what. Adding the rest would be a feature. |
| CO-13 | A lag leaves no trace without reports. | The product was mended, and withholds such video. The sentence is gone. |
| CO-14 | The warning is drawn on live video. | Passed-through video must stay exactly as sent. The channel's page now says so. |
| CO-15 | The floor holds in every frame. | Not in frames that the sender chose to reduce, as promise 3 allows. The page now says so. |
| CO-16 | 184 or 200 ms; `waiting`; what a reload reads. | The first keeps the second. The headers now name the full channel and the list of credentials. |

## Where they promised less

| line | the subject | verdict |
| --- | --- | --- |
| FR-2, FR-7, CA-13 | Late pictures at a pipe. | Mended in large part, and the figures are gone. K1, K2 and J17 are left. |
| FR-2, FR-8, CA-6 | A network camera's hidden lag. | Mended: frames need reports, and `counted_timestamps` does nothing. K3 is left. |
| FR-3, FR-8, CA-4 | Bytes altered in the camera. | Open, as J11. No codec has a checksum. |
| FR-5, FR-6 | A dead car leaves its last picture. | Open, as J10 and J15. |
| FR-9, FR-11 | A 0.3.0 sender's partial frames; the horizon's error. | Such frames are refused. Three of the four measured rows did have 60 rows, and the page now says so. A learnt horizon was measured only at 30. |
| FO-2, FO-5 | Late failovers and few rescues. | The promise stands. They are bugs: K7 and K8. |
| FO-2, FO-4 | Slow starts, thin streams, and one relay in common. | The first two are bugs: K9, checker-4 and K7. Without a relay in common no path exists, so the promise's time has not begun. |
| FO-3, LA-1 | Slower cells gain little, and nothing ran on a real radio. | These are facts of the network and of our testing, and stay in the README's limits. |
| FR-4, FO-9 | A channel's capacity, and recorded offers. | The first is physics, and the promise gives turns. The second is J21. |
| LE-5, LE-6 | Counts that both ends lost. | The promise stands. K5, J47 and checker-2 break it. |
| LE-1, LE-3, LE-7 | Low bills that only warned. | Mended: they exit 1. J1 and J2 are left. |
| LE-4 | Undated bytes move to a later day. | Mended for closes in order (closing-6). Out of order they can still move, and the manual says so. The total over all days does not fall. |
| ON-7, BU-1, LE-7 | Replayed attaches, and altered members. | Open, as J4, K12 and J24. |
| BU-8 | The floor is at most 12 kB, and slow computers skip. | The lower floor is the declared one, and the status says so, so the cap is kept. A picture that cannot be in time must be skipped, by promise 1. |
| AH-1 to AH-6 | Positions can mistake the car ahead. | Reversing was mended. K4 and J18 are left. |
| SE-2 | Who counts as the camera, and spoilt frames. | See J23 and K12 in the known issues and in this journal. |
