# `--give-up`, run again, paid an id twice

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** An order had expired unpaid, and the wallet offered to give it up. By the time the user did, its nonce was free again, and it was paid. The same command, run after gateways had forgotten that, paid it once more.

**Cause.** The first run signed again with the same nonce, and so gave nothing up. The second then gave up all of the order's attempts, the confirmed one too. The clients did the same if `give_up` came after the new attempt.

**Fix.** Giving up a payment frees none that was signed after it. And without `--order`, a payment's id in `--give-up` now names its order for good.

**Cost.** None.

**Test.** `test_giving_up_an_older_attempt…` and `test_a_command_with_give_up_and_no_id…`. The model now gives up old attempts too.
