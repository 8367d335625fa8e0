# A recorded offer displaced a sender that was being watched

**Found by** a model that traced why `Outsider.ReplaysAfterRestartsAndAtOtherPartiesDoNothing` failed once the rig's senders listened first. It is replaced-2.

**How it showed.** After the replays the sender was billed 1,680 bytes more, and each receiver about 670.

**Cause.** A receiver that had restarted had never heard the sender's earlier run, so it took that run's offer for a restart. For 5 s it then refused the true
offers, sent joins to the dead stream, and reported that stream to its sender as a neighbour. Frames left late for a while, and both receivers asked for them
over cellular. We did not find out why the ledger had come out equal while the senders did not listen.

**Fix.** A car that has sent something new under a watch's keys in the last 100 ms has not restarted, so no other run of it is believed.

**Cost.** A sender that restarts within 100 ms is joined at its next offer. A car that does not watch the sender still believes the recording, which is J21.

**Test.** The one above.
