# Payments are late when half of the public nodes call them expired

This is open. It breaks R4. No cure was tried.

**Found by.** The last outside check, in soak `clocks` 14014. It is find 3 of [the sixth check](../outside-checks/sixth.md).

**How it showed.** Clocks were up to eight minutes apart, and nodes stopped and paused. In two runs, 129 and 115 deliveries were late. Two runs with such clocks and no faults held.

**What is known.** The second run was traced. Its 41 late payments took up to 13.2 s. All came from the node with the slowest clock, and were to live six minutes.
Five or six of the ten public nodes called them expired, and so could not pass them on. They reached a first pool after 6.5 s, which is when a sender gives up on the stem.
They then needed up to 6.7 s more to reach the other nodes that called them valid. No other payment was late.

**What is not known.** We did not trace why that last part was so slow, nor which of the faults it needs. The cores were nearly full.
In the first run one shop's count also stood at 6 s at the end. That was not traced, and did not come again.

All the late payments had almost the shortest life that a wallet may choose. Those that were to live nine minutes or more were in time.

**Test.** `test_a_slow_clocks_short_lived_payments…` runs that plan, and is expected to fail.
The simulator can't show it. Its judge sets no deadline once the fastest clock calls a payment expired.
