# What is left open

[The README](../README.md#known-issues) lists the open bugs that have a test. [The store's](bug-left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.

## Not yet attempted

- A public node on a slow upload, and a chain that starts late.
- Privacy under poisoned discovery, under echoing black holes with other spies, and under restarts in waves.

## Known, and with no test

These were found by reading, or were admitted earlier and have not been looked at again.

| kind | what |
| --- | --- |
| wrong answer | A node that finds its peers by discovery, and starts during a cut, can be `watching` on one peer. |
| wrong answer | Peers that lack a payment and peers that doubt it are counted apart, so a mix of them is not passed on. A doubt crosses only four nodes. |
| crash | The demo may leak memory. |
| late | A side of a partition under 1%, a restart on a small side, a node that is short of CPU, and packet loss at the peak. |
| privacy | Senders whose own node restarts, and the other cases of [the threat model](../docs/threat-model.md). |

## The tests of old findings pass partly by luck

Each `SwarmFinding` test runs one seed of its scenario. These are the runs that break a promise among seeds 1 to 60 of the same scenario.

| scenario of seed | 2285 | 4542 | 6836 | 52758 | 52 | 71 | 126 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at `3fb37f5` | 0 | 0 | 16 | 5 | 13 | 0 | 37 |
| after the fixes | 0 | 0 | 18 | 5 | 13 | 0 | 37 |

In the runs of 6836 and 52758 that were traced, hostile hops swallow both stems, which takes about 5.5 s. Then most peers lose power. Noticing that takes 2.8 s, a new link 0.6 s, and a catch-up 1 to 1.6 s.
Other seeds of 52 and 126 draw other nodes for their faults. The one run of 126 that was looked at has a wiped node that is alone until its 38 s fault ends, probably because that fault took its only seed.
