# An underpaid payment was called covered

**Found by.** A tester of operations suspected it, and a test confirmed it.

**How it showed.** A node on `--ledger open` took a payment whose fee was below the chain's least. It was restarted with `--ledger chain`, and called that payment covered, and its payer's later ones too. Other nodes refuse such a payment.
The same happened if a block had confirmed one, and the chain dropped that block.

**Cause.** Only admission looked at the fee. A review of a payer's entries looked at the balance alone.

**Fix.** A review sets such a payment aside. So it covers nothing, and its nonce is free for a payment with a proper fee. It costs no memory.

**Test.** `Covered.IsNoUnderpaidPaymentThatThePoolTookOnAnOpenLedger` and `Covered.IsNoUnderpaidPaymentWhoseBlockIsDropped`.
