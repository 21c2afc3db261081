# What is left open

[The README](../README.md#known-issues) lists the open bugs that have a test. [The store's](bug-left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.

## Not yet attempted

- A chain that starts late.
- Privacy under poisoned discovery, under echoing black holes with other spies, and under restarts in waves.

## Known, and with no test

These were found by reading, or were admitted earlier and have not been looked at again.

| kind | what |
| --- | --- |
| wrong answer | A node that finds its peers by discovery, and starts during a cut, can be `watching` on one peer. |
| wrong answer | Peers that lack a payment and peers that doubt it are counted apart, so a mix of them is not passed on. A doubt crosses only four nodes. |
| late | A node that is short of CPU, and packet loss at the peak. |
| privacy | Senders whose own node restarts, and the other cases of [the threat model](../docs/threat-model.md). |
