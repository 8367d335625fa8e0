# Review of the tests that changed with metros, epochs and two relays

**Covered.** Every change to an existing test, checker rule, lab model or requirement since 5a93e87b. The reviewer is a model that wrote none of it.
Where a check had been loosened, the old one was run on the new code. No promise or existing scenario changed, and the checker only gained `blind_resend`.

## Loosened to pass, and now expected failures

| what | the old check on the new code |
| --- | --- |
| The seeded models kept a retired relay running, or wrote it off. | If it dies at once, shards can wait for a person. No entry was missing in 20 seeds. |
| An addition of a site is undone while two disks are lost. | It needs a person, and the warning names only one of the three disks. |
| Fixed waits became `settles`, which allows 15 s. | A dead site's shards move in 5.0 s, where the tests had waited 3. |
| A lost disk counted until no shard was sealed. The manual says until its relay is ready. | All default seeds pass by the manual's rule, so it is back. With overlapping changes, about one fresh seed in 100 then ends in doubt, with no entry missing. |
| Reports of a shard that heals had a limit of their own. | They wait 230 ms against 125. |
| A stream with nothing to repair had 1.5 s to leave a dead relay. | It takes 1,535 ms against 1,000. The phases covered only one of the two rounds, so even the new limit is passed. With losses it takes 830. |
| Slow relays were timed from a later call. | They are left in 1,457 ms against 1,280. |
| The counters of moves now leave out detours, and six tests read them. | Watched from outside, two fail: 2 moves against none, and 6 against 2. |
| The resend tests declared a radio of 54 Mbps. | At the default 24, with no reading of the channel, a lone stream resends a fifth of the least that the test demands. |
| Cellular's rescues beside resends had a new bound. | There are 28, where over 36 are wanted. But 54 frames are missed after joining, where 99 were. |

## Accepted

- Refusals of changes of sites, the count of earlier homes and the resender's guard are gone with their code, and what replaces them is tested.
- Other changes of set-up only bring a scene's precondition about. Three scenes are back beside them, and pass: a last report after a failover, a lost first call
  to the second relay, and the queue's third stream at 15 s. Two ledger tests have their fixed waits again.
- Fixed positions now carry a time, and a test camera no longer loops. The old inputs are what the product must now refuse.
- The spin model of epochs no longer lets five homes suffer deaths. That search now needs two movers, and did not finish in 200 s. Three homes are searched.
- The outside check now lets a partial bill have figures. It compared them only with earlier bills, so they are now held to the acknowledgements and the capture too.
- The lab always gives a reading of the channel, so no test has resends on a crowded channel without one. That is a gap.

## Limits whose proof falls short

Ten of the sixteen new or widened conditions stand. These six are choices, or figures of this design.

| condition | why software could do better |
| --- | --- |
| A lone viewer's bytes to a dead relay, and a stranger's to a relay that was cut off (two rows) | Its tries reach sound relays for seconds, and could carry those counts. |
| A retired key's revocation | The chain of 0.5.0 refused it. It is the price of merging forks. |
| A blending camera | It is shown only for our own measure of nearness. |
| An own encoder and decoder | The car knows that the video is unverified and unlabelled, and could withhold it. |
| A pipe's reader that pauses | Cutting the stream harms only a player without a timer, which another condition already rules out. |
