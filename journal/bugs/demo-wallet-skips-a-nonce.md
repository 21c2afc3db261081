# A wallet of the demo could skip a nonce

**Found by.** Already known at `3fb37f5`.

## How it showed

If a node was killed before it answered its wallet, that wallet's later payments were relayed but never confirmed.

## Cause

The wallet never sent a payment twice. So a payment that the node had not saved left a gap in its nonces.

## Fix

A payment that gets no answer, or `queue-full`, is sent again each second, by another node if its own is down. The judge still sees only the first answer. The spies' score counts such a payment as its first node's.

## Test

`test_a_wallet_whose_node_is_killed_before_it_answers_still_has_its_later_payments_confirmed`.
