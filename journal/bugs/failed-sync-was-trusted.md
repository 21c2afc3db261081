# The command line could send a payment whose line was not on the disk

**Found by.** An outside check of the clients at `831a808e`, by reading.

**How it showed.** It did not. After a failed `fsync`, the next command would find the line, and its own sync would succeed. A power cut could then lose a payment that was out.

**Cause.** Linux keeps the pages whose write has failed, and counts them as clean.

**Fix.** A line whose sync has failed is cut off again. Nothing was sent on it.

**Cost.** None.

**Test.** `test_a_line_whose_sync_has_failed…`.
