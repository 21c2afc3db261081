# Spares went in silence, and stayed away until a restart

**Found by.** An outside check of the spares at `299e3686`.

**How it showed.** After one moment with under 192 MiB free, a node had no spares for the rest of its run. Nothing said so. One bad sector then cost the ledger or the events.

**Cause.** Only a start made spares for files that had none, since nothing else is written then.

**Fix.** The pool, the ledger and the events each have one thread that changes their files. Once all spares fit again with a margin, each of those copies its own files between its batches, about 16 MiB at a time. So no copy races with a write, and no lock was added to one.
A thread of its own would have needed a lock for each file. Spares that went for a failed write on a roomy disk stay away, or a quota would be filled again and again. The log and a metric show both.

**Cost.** A writer waits for the copy of one file, once for each file. Wallets don't, since the outbox has no spare.

**Test.** `Repairs.SparesComeBackWithTheRoom…`, `test_the_log_and_a_metric_show…`, and the store's model from seed 500,000,000 on.
