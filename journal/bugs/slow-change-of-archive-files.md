# A slow disk refused wallets once a minute

**Found by.** A tester of a fix.

**How it showed.** Each sync took 0.3 s, and wallets sent 20 payments a second. Once a minute, 13 in a row were told `queue-full`. The rest were acknowledged in time.

**Cause.** The archive begins a new file every minute. It synced the old file, then the new one, and then the folder. With the sync that was under way, a wallet waited for four. It is refused after 0.85 s.

**Fix.** The three syncs run at the same time. The new file is renamed afterwards, and nobody waits for that to reach the disk.
So a crash may leave acknowledged copies in a draft, and a start now keeps any draft that has a header.

The cost is two short-lived threads a minute. A disk that does its syncs strictly in turn gains nothing.

A rewrite of the outbox had [the same fault](slow-rewrite-of-the-outbox.md).

**Test.** The suite `Archive`.

**A fault of the fix.** A tester of it limited the node's threads, and it crashed at the next change of files. The task had been moved into the thread that could not start. It is now copied, and runs in turn instead.
`Archive.BeginsANewFileThoughNoThreadCanBeStarted` tests that.
