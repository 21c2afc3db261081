# What is left open

**Found by.** Admitted in part by the developers before this round. Who found the rest is not recorded.

[The README](../README.md#known-issues) lists the open bugs that have a test. [The store's](bug-left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.

## Known, and with no test

These were found by reading, or by the last tests of other fixes, or were admitted earlier and have not been looked at again.

| kind | what |
| --- | --- |
| dropped peer | A node dropped an honest peer for spam, in [one run of 10,000](checking-shops-on-fresh-seeds.md). |
| late | A node that is short of CPU. Two runs on real processes were late once each, and [are not traced](late-checks.md). |
| late | [An echo of a busy wallet's payments](bug-echo-of-a-busy-wallet.md) is undone slowly if the line is backed up, or few peers tell the truth. A first test of that was in time. |
| late | A home node's only peer [moves 1.1 s away](bug-longer-routes.md). On real TCP it then falls behind at the normal load. |
| late | After 12 s of heavy packet loss, fresh payments take 11 to 18 s on real nodes, in six runs of seven. |
| late | A far home node's only peer pauses for just over 5 s. Payments take 14 to 16 s, the pause included. |
