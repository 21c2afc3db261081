# A wallet paid twice when it mixed two views of the chain

**Found by.** A tester of the clients, on real nodes.

**How it showed.** A payment's answer was lost, and the chain confirmed it. Half an hour later the user ran `wallet pay` again until it succeeded, as advised, and the shop was paid twice. examples/wallet.py did the same.
It took two nodes behind a load balancer, one of which lacked the block. Or it took a reorganisation that began between two requests.

**Cause.** The wallets read `watching` from the status and `next_nonce` from the account, and took both for one view. So a confirmed payment passed for dead. Both clients' waits could say `NotPaid` in the same way.

**Fix.** The account's answer now has `watching` too, and all four go by that. The guide to the API says so. It costs one field.
Comparing the two answers' heights was tried first. It failed when the new branch had reached the same height.

**Test.** `test_a_payment_is_not_taken_for_dead_if_a_reorganisation_begins_between_two_requests`, and those in tests/process whose names have `from_a_node_that_lags`.
