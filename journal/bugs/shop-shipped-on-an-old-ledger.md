# The example shops shipped on an old ledger's `confirmed`

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** A sale was confirmed while the shop was down. Its node stopped, and a fork paid a rival. Node and shop started before the chain's software, and the shop shipped. So it did after the node was restored from a backup, though it had read `replaced`.

**Cause.** `wait_until_safe` and `is_up_to_date` believed any node. [`Watch` had the same fault](older-word-overruled-a-newer.md).

**Fix.** The status has `chain.current`. It is false where a wallet would get `ledger-behind`. Both calls of both clients now read it before and after the answer on which a shop ships.
Demanding `watching` was turned down. A node on a thin line, or with a full pool, has every block, and its shop may ship on `confirmed`.

**Cost.** Three more requests for each sale that ships on `confirmed`. None ships while the chain has been silent for longer than `--block-timeout`.

**An older reproduction now shows that cost.** `wait_never_ends.py` restarts a node that has a confirmed sale, posts no further block, and wants the wait to end in 20 s.
To the node that is the same as the case above: a start, and no word from the chain. The promise is "What only a dropped block confirmed or replaced is unsettled again … also if the node was away meanwhile".
The guide of `a106f72f` says "After a restart or a freeze, the node waits for a block", and tells a quiet chain to repeat its newest. So the wait goes on, and ends at the next block or repeat.
Against that, the clients' README said "Returns once the payment is confirmed", and that a wait which can no longer tell ends with `Forgotten`. A second reader weighed both, and agreed that this is a cost.
Two ways to end it sooner were turned down. `Forgotten` after 15 s, for an expired payment only, would ship nothing unpaid. But a shop that was off for a night, and whose chain needs minutes to catch up, would then get it for every paid sale. Believing a confirmation that came during the wait would ship unpaid after a fork in that restart.
The port is `test_a_wait_whose_node_was_down_until_after_the_expiry…`, which posts that repeat, and demands `confirmed` where any end passed.
The case with no block is `test_a_wait_for_a_confirmed_sale_ends…`, which is expected to fail. Peers could not stand in for the chain either: after a power cut they may all lack the same fork.

`--ledger open` at first had no `current`, and an outside check at `1af49381` made both shops ship there. Once it has a block, it now has one too, with no timeout, and a watch's page is not `watching` without it. So on such a test network, a restart holds up shipping until the next block.

**Test.** `test_a_confirmation_counts_only_once…` in tests/process/test_both_example_shops.py.
