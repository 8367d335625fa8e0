# A relay whose disk hung stayed ready

**Found by** a model that tested from outside, as ledger-6.

**How it showed.** After four minutes it was ready, and each bill took a minute.

**Cause.** Only jobs that had failed were counted.

**Fix.** Each batch is marked as work that can be overdue. After 5 s the relay is unready, logs it, exports `ledger_disk_stuck`, and refuses queries'
writes.

**Cost.** A disk whose syncs take over 5 s counts as stuck.

**Test.** `SlowDisk.OneThatHangsSaysSoAndKeepsNoQueryWaiting`.
