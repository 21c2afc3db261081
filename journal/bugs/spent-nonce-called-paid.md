# Wallets said "paid" of payments that were not

**Found by.** Not recorded.

**How it showed.** `wallet pay` was run again an hour after it had failed. Another copy of the key had spent the nonce meanwhile, and the command said "Paid". examples/wallet.py said `confirmed`.

Three smaller faults were found with it:

- examples/wallet.py, asked for a new payment while an old one was unfinished, finished the old one and exited with 0.
- On `--ledger open`, an unfinished payment that had expired blocked its command for good. The only way on was another memo, but a shop needs the memo that it asked for.
- A `409` on one network made the wallet's file forget the other network's payment with that nonce.

**Cause.** Both wallets took a spent nonce for proof of their own payment. And neither had a way to say that nobody knows.

**Fix.** Only the state `confirmed` is proof. Where the node can't tell, the command fails, signs nothing, and says to ask the payee. `wallet pay --give-up ID` then pays anew. It works only for a payment that can no longer be made.
The example exits with 1 unless it has made the payment that it was asked for.

The cost: a payment that was made, and that the node has forgotten, is no longer reported as paid.

**Test.** `test_a_payment_whose_end_nobody_knows_is_neither_called_paid_nor_made_again_until_it_is_given_up`, `test_the_wallet_does_not_call_a_payment_confirmed_because_its_nonce_is_spent` and `Nonces.AConflictOnOneNetworkLeavesThePaymentOfAnother`.
