# A slow Tor held back repeats that cost it no circuit

**Found by.** A tester of a fix.

**How it showed.** New circuits took 3.6 and 5.2 s in turn, and two new keys paid each second. A regular key, on circuits that answered in 0.6 s, spent money from a block that the recipients had yet to hear of. One or two of 17 such payments took 10 to 13 s.

**Cause.** [An earlier fix](slow-tor-taken-for-a-queue.md) held back all spare visits while Tor is slow. [The repeat after 5 s](tor-overtook-the-funding-block.md) is one.

**Fix.** A spare visit is not held back if its circuit is there from an earlier payment, and is not stuck. The slowest of the 17 now takes 5.8 s.

**What lost.** Letting through every visit on a circuit that is built. Each new key's needless retries then went too, hundreds at once.

**Cost.** Regular keys send their repeats through a slow Tor as through a fast one. The repeat of a key's first payment on new circuits can still wait.

**Test.** `ProxiedPayments.ASlowProxyHoldsBackNoRepeatOnACircuitThatIsBuilt`.
