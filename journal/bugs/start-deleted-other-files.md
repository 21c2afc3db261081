# A start deleted other people's files

**Found by.** The review of `3fb37f5`.

**How it showed.** A node that started in a folder which already existed deleted every file there whose name began with `events-`, such as `events-2026.csv`. Copies such as `pool-segment-….bak` and `ledger-blocks-….bak` went the same way.

**Cause.** The clean-up after a crash knew the node's own files by the beginning of their names.

**Fix.** A name now counts only if it is spelt exactly as the node would spell it ([`NumberedName`](../../src/store/disk/numbered_name.hpp)). A person might well name a file `events-2026`. So such a file is deleted only if its header shows that the node wrote it, and only after the files that stay have been read. If a stranger's file has the highest such number, the node refuses to start and names it. No format changed.

**Test.** `StrayFiles` in `tests/store/stray_files_test.cpp`.
