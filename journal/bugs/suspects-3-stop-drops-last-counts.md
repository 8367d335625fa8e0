# An orderly stop dropped a relay's last counts

**Found by** a model that tested from outside. It is suspects-3, workers-6 and threads-1.

**How it showed.** After eight restarts of a relay whose cars stayed, in a cell that lost a third of the downlinks, the sure bill was over 10,000 bytes short. Every exit code was 0.

**Cause.** The loop stopped when the hand-over's time ran out, while the relay still served. Its workers served on until their destructor ran. Nothing saved what was in the accounts,
the workers' mail or the outbox.

**Fix.** `RelayProcess::stop` has named steps. It hands over for up to 3.7 s, and then ends the intake: no car is heard or answered, and every account is handed to the outbox. It waits
for the fate of each downlink that the kernel still holds. The outbox sends everything to the homes and writes it to the relay's own disk at once. A relay exits with 1 if
some count is on no disk after 4.7 s.

**Test.** `WorkerThreads.SaveEveryDownlinkAtAStopThoughTheirCarsStay` and `test_a_relay_whose_last_counts_reach_no_disk_says_so_and_fails`. The three cases now give exact bills.

**Cost.** Cars have 3.7 s to move, where they had 4.5. Those that stay lose their repairs that much sooner.
