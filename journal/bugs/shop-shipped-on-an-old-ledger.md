# The example shops shipped on an old ledger's `confirmed`

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** A sale was confirmed while the shop was down. Its node stopped, and a fork paid a rival. Node and shop started before the chain's software, and the shop shipped. So it did after the node was restored from a backup, though it had read `replaced`.

**Cause.** `wait_until_safe` and `is_up_to_date` believed any node. [`Watch` had the same fault](older-word-overruled-a-newer.md).

**Fix.** The status has `chain.current`. It is false where a wallet would get `ledger-behind`. Both calls of both clients now read it before and after the answer on which a shop ships.
Demanding `watching` was turned down. A node on a thin line, or with a full pool, has every block, and its shop may ship on `confirmed`.

**Cost.** Three more requests for each sale that ships on `confirmed`. None ships while the chain has been silent for longer than `--block-timeout`.

**What is left.** `--ledger open`, which is only for tests, needs no blocks and has no `current`.

**Test.** `test_a_confirmation_counts_only_once…` in tests/process/test_both_example_shops.py.
