# What is left open

**Found by.** Admitted in part by the developers before this round. Who found the rest is not recorded.

[The README](../README.md#known-issues) lists the open bugs that have a test. [The store's](bug-left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.

## Not yet attempted

- A return to a line that fresh payments nearly fill, and a crash in a spike among slow links.
- The plan `thin` of tests/soak, seed 9402. A home node with 0.25 Mbit/s of upload sees some missed sales 2.5 s late after a cut of 51 s.

## Known, and with no test

These were found by reading, or were admitted earlier and have not been looked at again.

| kind | what |
| --- | --- |
| late | A node that is short of CPU, and packet loss at the peak. |
| dropped peer | A node dropped an honest peer for spam, in [one run of 10,000](checking-shops-on-fresh-seeds.md). |
| privacy | A peer might time the search for own payments. [That was admitted](bug-admitted-leaks.md). |
