# A stranger's note made a page of events unreadable

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** On an embedder's chain, one transaction with a note that was not UTF-8 made each page that listed it invalid JSON. A shop could read nothing after it.

**Cause.** `JsonFields::text` trusted its caller, and even the tests' own chain gave it a stranger's bytes.

**Fix.** Each byte that is no part of a valid character becomes U+FFFD.

**Cost.** None.

**Test.** `JsonFields.TextReplacesEachOtherByte`.
