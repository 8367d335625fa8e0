# An epoch that has ended

**Problem.** An epoch ends when a majority of its homes are sealed. A fleet that has grown covers the loss of all those disks, and their city files go back with them. Five finds came of that:
shards-1, 2, 5 and 6, and epochs-1. Nothing on such a disk differs from that of a relay which only restarted, so the sign must come from outside.
[Inside the ledger](../docs/development/ledger.md#relays-from-before-a-change) has the rules that we chose.

| option | outcome |
| --- | --- |
| Stop at any handshake from an unknown relay, or at a later city that is refused | On paper. Both happen in every plain growth, between the manual's steps 2 and 3. |
| Talk to unknown relays, and learn the epochs from them | Chosen. It needs no query port and no copied file, and the relay catches up by itself. |
| Let those relays only tell, and neither vote nor be copied from | On paper. They would count as reachable, and others would try to copy from them for ever. |
| Stop the ledger when a car or a reader names a later city | On paper. A version is not signed, so one stolen car could stop all bills. Each now loses only its own acknowledgements or answers. |
| Believe no relay whose city lacks the command's new sites | On paper. Bills would fail from `site add` until `apply`, with no fault. A relay that has run since before the sites were added cannot have been put back across their coming. |
| Refuse growth by delivery below five sites | On paper. A whole machine goes back with the copied file too. |
| Listen at a first start too | On paper. It would delay every new fleet, and the manual already demands the current files for an empty folder. |

**Wrong guesses.** We took a key's serial for the time of its making, and it was 0 until a revocation. The real-time test showed that, and an added site's serial is now that time.
We first heard every unknown relay, so new relays joined the ledger before `apply`. One that keeps no ledger has nothing to tell, and is ignored as before.

**What is left.** Relays that no sign reaches serve the old epoch (`KnownBugOfOldEpochs`). That takes the rollback, a cut from every later relay, and an old city file at the command or the car.
No fix exists, since they are in just the state of a fleet that never grew, which must serve.
