# A rewrite of the outbox refused wallets on a slow disk

**Found by.** A developer, while mending [the same fault in the archive](slow-change-of-archive-files.md).

**How it showed.** If a sync took over 0.28 s, a few wallets were told `queue-full` after each megabyte of payments.

**Cause.** A rewrite synced the new file, renamed it, and then synced the folder. With the sync that was under way, a wallet waited for three in a row. It is refused after 0.85 s.

**Fix.** The saves that wait go into both the old file and the new, which are synced at the same time. The new one is then renamed, and the wallets are answered. Whichever file a power failure leaves has their payments.
Later saves are only in the new file, so the folder is synced along with the next of them. An idle node does that within a second, and so does a start.

**Cost.** Two short-lived threads and one more sync for each rewrite. A disk that does its syncs strictly in turn gains nothing, and a wallet may wait there for one sync more than before.

**Since then.** The outbox is [a log that is never rewritten](../records.md). A change of its files, once a minute or after 32 MiB, still takes several syncs at once: `Outbox.AChangeOfFiles…`.
