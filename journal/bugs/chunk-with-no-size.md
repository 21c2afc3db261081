# The Python light wallet read an answer of any size

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** A hostile gateway made it read 100 MiB.

**Cause.** `http.client` reads to the end for a chunk whose size is -1.

**Fix.** The answer's reader refuses a read with no size.

**Cost.** None.

**Test.** `test_a_chunk_with_no_size…`.
