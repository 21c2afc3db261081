# One busy payer held up the rest of a large batch

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** The first 1,000 payments kept getting `503`, and another payer's were never sent.

**Cause.** Each retry stopped at the first busy part.

**Fix.** Every part is tried before the pause.

**Cost.** A busy node gets all parts at each retry.

**Test.** `test_a_batchs_busy_part…`.
