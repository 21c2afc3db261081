# A flood made the node forget a confirmed sale

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A cheat sent a shop 135,000 payments that no block could take. They expired with his real one, and the node forgot them all. The chain then dropped the real one's block, and the shop was not told. On a slow chain the same happened without a flood, two hours after the expiry.

**Cause.** Above 131,072 expired payments, all were forgotten after a minute, whether or not they were confirmed.

**Fix.** A confirmed payment is now kept for two hours after its expiry, and for as long as the ledger can drop its block. Only those that were never confirmed are forgotten early. For two hours after that, a late block that names any payment which has left the pool is a gap, since it may be a forgotten one. The cost is up to 280 bytes of memory for each confirmed sale of about three hours. The chain's fee bounds their number.

**Test.** `ReportedPayments.NoFloodMakesItForgetAConfirmedPayment`, `OneSale.ItIsFollowedForAsLongAsItsBlockCanBeDropped` and `OneSale.ALateBlockIsAGapIfAFloodHasMadeTheNodeForgetIt`. An older test of the limit filled it with confirmed payments, and now uses expired ones.
