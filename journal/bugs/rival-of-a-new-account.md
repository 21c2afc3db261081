# A new account's rival was never heard

**Found by.** The review of `3fb37f5`.

**How it showed.** A rival reached a shop's node before the block that funded its payer. The node's clock was a little off, so the rival was also too far ahead, or about to expire.
The node then covered a second spend of that nonce, while all its peers held the rival.

**Cause.** Spends by unknown payers are not heard, since keys are free. They are fetched again after the block that names the payer. But that left out whatever the node's clock could not take.

**Fix.** Such a spend is remembered like any other that is declined, and is fetched again if the policy now wants to hear it. It counts against its peer's quota.
If it has expired at the peers by then, their [doubts](rivals-that-stop-at-the-peers.md) stop the shop's count.

**Test.** `HeardSpend.CountsThoughItCameBeforeItsPayersFirstBlockAndOurClockCouldNotTakeIt` in tests/relay/rivals_test.cpp.
