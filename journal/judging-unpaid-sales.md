# Judging "no unpaid sale"

This is about the count, which [pledges](pledges-in-the-lab.md) have replaced. Its tricks remain.

An outside check got unpaid goods from the example shop in six ways, while 10,000 swarm seeds had passed. The judge knew only of rivals that were
both covered, and the lab's cheats all signed with the usual expiry. So the lab now reads `covered_for_ms`, and has the tricks that the check used.
[docs/stand-in-chain.md](../docs/stand-in-chain.md) has the keys and the rules.

## Choices

| problem | choice, and why |
| --- | --- |
| Getting `covered_for_ms` in the simulator | It asks the node's own `Watch`. Working the figure out from events would not test that code, and asking every second would miss the first answer after a freeze. So it asks whenever the cover or the watch changes, and on waking. |
| Getting it from real nodes | The lab asks twice a second, and goes on asking a frozen node. An answer is dated to when it was asked for, or to the end of the freeze. |
| "Most honest nodes" | Those that were running 10 s earlier, the shop's own included. If exactly half held a rival, it is not true that most held none, so that is a violation. |
| A rival to an earlier spend | Any spend of that nonce but the one in the shop's pool. Once the shop's chain has settled the nonce, it has no rivals. |
| A rival that expires is soon in no pool, so the fourth promise says little about it | The definition of `covered` is judged too, against the node's own pool. That counts as `silent_rival`. |
| The chain's software starts later than its node | `restart_lag`. Such a node keeps its deadlines, [unless its disk is empty](judge.md#a-fifth-look-four-swarm-failures-that-were-the-judges). |
| Which double spends slip past a wait | At first, those whose *losing* half was covered that long. That gave none of 1,124 even at 1 s, since the stand-in chain favours the half that spreads first. A real chain may favour the higher fee, so now either half counts. |

## Can the checks fail?

`tests/judge/waits_test.cpp` stands on both sides of each rule. Neither scenario below has a violation without its bug.

| bug in `tests/planted` | scenario | `unpaid_sale` on real nodes |
| --- | --- | --- |
| `forget-set-aside` | `aside.toml` | 456, and as many `covered_beside_rival` |
| `watch-through-freezes` | `freezes.toml` | 29 |

The simulator caught both at once. Real nodes hid the second twice. A thawed node finds an early rival waiting in its sockets, so the rivals now come
up to 16 s after the payment. And the chain's `catching_up` ended the watch within milliseconds, so the chain's software now wakes 5 s late.

## What it found

- **A node that had been away never heard of a rival that was set aside meanwhile**, because catch-up lists only open entries. It then called
  a second spend of that nonce covered, while most nodes held the first. That was 18 of the first 1,000 shop seeds, and real nodes did the same.
  Such a rival is now opened again when it matters, so that catch-up lists it.
- **Catch-up asks only for what is valid by the node's own clock.** So a returning node misses a rival that has just expired by its clock, or is dated
  71 minutes ahead, while most nodes hold it. That is seed 274, and 7 of seeds 1001 to 3000. The cure is to compare pools over all the expiries at which a rival counts.
- **A node forgets a rival that has expired**, if it restarts in the next 2 minutes, or if a block had settled the rival and is then dropped (5 of 200 seeds).
  The pool no longer has the entry. That has [since been fixed](watching.md#a-rival-that-has-expired). The judge let the second case pass, and not the first: see [judge.md](judge.md). It could do harm only where the shop's clock is fast,
  so that other nodes still hold the rival. The fourth promise is judged without that exception.
- **A mistake of the judge's.** The chain confirmed a payment that was dated over 70 minutes ahead by some nodes' clocks. They may not pass it on, so a gap was right.

## Figures

These are from before the fluff was rebuilt.

| run | result |
| --- | --- |
| `swarm --shops --seeds 1001..3000` | 6.8% of 561,709 payments had no deadline. 7.6 million reached 10,000 ms at some shop, counted at each, and 124,118 of those had a rival signed. The 7 seeds above failed. |
| `testnet`: `tricks.toml` seeds 1 and 3, `shops.toml` seed 2 | No violation. 88, 194 and 444 payments reached 10,000 ms. |
| `sim scenarios/watching.toml` | Covered in 0.86 / 1.56 / 3.54 s (p50 / p99 / max). Watching 100.00% of the time, the spike included. |
| the same at 400 tx/s, and a tenth of the nodes crash | Watching again in 2.3 s at the median, and 4.4 s at worst. |
