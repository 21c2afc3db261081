# Chance got quiet and steady wallets refused

**Found by.** Traces of a heal at the peak, and of an overload by quiet wallets.

**How it showed.** A node with 15 payments a second refused some at a lag of 0.27 s. It should only at 4 s. One with a steady 375 refused four in the rush after a heal.

**Cause.** When lag began, wallets that were over their rate lost their whole burst. That rate is measured over a quarter of a second, so random arrivals often pass it. The tests' wallets paid evenly.

**Fix.** They lose only what they are over by in a second. That is still all of it for wallets that cause an overload.

**Test.** `Overload.ChanceGetsNeither…`. Without the fix, the quiet wallet is refused on 14 of its 100 seeds.
