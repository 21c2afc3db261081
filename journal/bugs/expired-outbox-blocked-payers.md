# Expired own payments blocked their payers

**Found by.** The review of `3fb37f5`.

**How it showed.** A node was switched off with unsent payments, and started the next day. For an hour their payers were refused as `unfunded` or `queue-full`.

**Cause.** Those payments are kept in case the clock is wrong. Meanwhile they still counted as on their way to the pool.

**Fix.** A payment that has expired by the wall clock counts against neither its payer nor the node. It counts again if the clock goes back. Beyond about 82,000 they do count against the node, which bounds their memory.

**Test.** `Expiry.OwnPaymentsThatSeemExpiredCountAgainstTheirPayerOnlyIfTheClockGoesBack`, and `AnOutboxFullOfExpiredPaymentsKeepsNoWalletOut` with and without a proxy.
