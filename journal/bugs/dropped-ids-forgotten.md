# After a restart, a pool refused spends that it had never held

**Found by.** Already known at `3fb37f5`.

**How it showed.** A pool had dropped two of a payer's set-aside spends. After a restart it refused every spend with a nonce between theirs.

**Cause.** The disk kept only each payer's range. Which ids had been dropped was known in memory alone.

**Fix.** The rewrite that drops an entry now notes a salted hash of its id, in a new kind of record. A start reads them back.

That takes 8 bytes of disk for each, until it expires. The limit is half of `--pool-mb`, and between 65,536 and four million ids. [Beyond it, the range still decides](left-open-in-the-store.md).

**Test.** `Dropping.AfterARestartAPoolRefusesOnlyWhatItDropped`, and the test after it.
