# Six faults in the first orders with ids

**Found by.** An outside check of [that change](../order-ids.md), at `276ccd8a`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An old id was answered with a bump that had never left. | The newest spend was returned. | Noting which one a call returned was not enough. [It now takes a proof](forgotten-order-called-paid.md). | `test_a_forgotten_order_is_paid…` |
| A call without an id took an unfinished order that had one. Both succeeded, with one payment. | Any equal order was resumed. | Only one without its caller's id is, or one that `unfinished()` has listed. | `test_a_call_without_an_id_does_not_take…` |
| Under `--ledger open`, a restored wallet got `409` for every order. | `pending_nonce` stops at the first expired payment, and refusals were no longer noted. | Without a chain, a new order tries the next nonce. | `test_without_a_chain_a_taken_nonce…` |
| After a cancellation, a program that always sets `again` could never pay those terms. | Each call counted as the retry. | [It has its own page](cancelled-order-barred-again.md). | `test_a_program_that_always_sets_again…` |
| `cancel` saw the payment confirmed, and later the order was in doubt. | Only the cancellation's win was saved. | Either is. | `test_a_confirmation_that_a_cancellation_saw…` |
| The example said "not paid" of a paid id. Its advice for a payment in doubt made it forget another id, and pay twice. | Both came from before it had ids. | It claims nothing of such an order, and sets the payment aside. | `test_the_example_neither_denies…` |

**Cost.** One more sync after a bump.

The check also objected that [a repeat is now refused](repeat-at-a-node-paid-again.md) until its block. That is meant.
