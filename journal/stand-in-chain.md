# The stand-in chain, and judging cheats

Promises 1 and 2 end at settlement, and a cheat is promised next to nothing. So a lab with a chain in it has two new ways to pass a
broken relay: settle quickly, or call people cheats. [docs/stand-in-chain.md](../docs/stand-in-chain.md) has the keys and the rules.

## Choices

| problem | choice, and why |
| --- | --- |
| `next_nonce` spends every lower nonce, and the plan's nonces have gaps | The chain reads the plan to learn what comes next, and waits for it until 35 s after the sender was last out of touch. That is past the last deadline, so a loss is counted before it is settled. Asking the wallet whether it was acknowledged would stall a payer for 20 minutes after a wipe. In a simulated hour 7 of 1.36 million were passed over. |
| A quick chain ends every deadline | `confirms_after` is 35 s, and 90 s in `hour.toml`, so that catch-up is judged too. Times are reported whether or not a deadline binds, and `excused` counts the rest. |
| Two nodes on one side of a cut with different blocks could not relay, through no fault of theirs | A side has exactly the blocks made before the cut. So the judge needs no excuse for lagging, and has none. |
| Funds must matter | A tenth of the payments come from an account that is paid that very sum in the last block that its node has heard of. At 1,400 nodes that takes the slowest payment from 2.0 s (no chain) to 3.8 s, and leaves p50 at 0.89 s. |
| 14,000 ledgers | One history, and a height for each node. |
| Spam is 90 times the payments | It is numbered after them and kept in hash tables, so the dense tables of pools, witnesses and the judge don't grow. Without a chain, `spies`, `partition` and `hostile` at 420 nodes gave the same JSON before and after, `cost` aside. |
| Signing 60,000 a second | Before the run. A wallet's turn counts as offered only if it was sent, and a spammer's transaction only if it left on a link. |

## How the clauses are read

| clause | reading |
| --- | --- |
| The chain settles it | When the block is *made*. A deadline after that doesn't bind if the payment was replaced. One that was confirmed now [keeps its deadlines](judge.md). |
| Under half full | An entry counts until that node has *taken* the block. |
| Two spends of a nonce | No cheat: each half has every deadline. `conflict` is a fair refusal only with the other half in that node's pool. |
| Over the cap | The payer's bytes that some node took and no block has settled. No clock runs while they exceed it. |
| Learns of the conflict | Holds both halves of *any* double spend of that payer within 30 s, since no pool can hold them all. That promise and its check are gone: [judging-shops](judging-shops.md). |

## First figures

One run each, with 400 payments a second, and no violation or honest refusal in any. Spam lasts 15 s. The testnet had 16 cores of
a shared machine; an asterisk marks a run that the lab called overloaded. Times are to 99% of nodes, as p50 / p99 / max in seconds.

| spam | simulator, 1,400 nodes | offered a second, wallets + nodes | testnet, 24 nodes | offered a second |
| --- | --- | --- | --- | --- |
| unfunded | 0.92 / 1.86 / 3.47 | 30,000 + 29,962 | 0.81 / 2.92 / 5.33 * | 29,741 + 29,986 |
| zero-fee | 0.93 / 1.85 / 3.70 | 30,000 + 29,964 | 0.90 / 2.68 / 4.08 * | 28,812 + 29,959 |
| conflicts | 1.03 / 2.14 / 3.73 | 30,000 + 29,966 | 0.77 / 2.53 / 3.70 | 29,884 + 29,986 |
| large | 1.04 / 2.22 / 3.84 | 30,000 + 28,162 | 1.21 / 3.72 / 4.97 * | 25,805 + 29,909 |
| small | 0.92 / 1.88 / 3.73 | 30,000 + 29,968 | 0.74 / 2.81 / 3.61 | 29,932 + 29,958 |

The files' chain settles nothing until the spam is over, so the cap fills once. With blocks every 2 s that confirm after 2 s, it
refills: at 350 nodes the slowest payment then took 4.6 s under conflicts, 4.3 s under large and 4.4 s under small spam.
Spam costs bandwidth all the same. Home overhead was 140 to 270% at 1,400 nodes, against 3% without.

| `double-spend.toml`, 212 pairs | seconds until the alert |
| --- | --- |
| simulator, 1,400 nodes | 0.87 / 1.61 / 2.04 |
| the same with no chain | 0.85 / 1.61 / 2.05 |
| testnet, 70 nodes, in the pool | 0.74 / 1.46 / 1.59 |
| the same, at the shop's live stream | 0.77 / 1.48 / 1.62 |

`hour.toml` in the simulator: 0.65 / 3.13 / 7.40 s, the slowest catch-up 5.3 s, and 5,106 of 1,357,682 with no deadline.

## Can the checks fail?

`tests/judge/chain_test.cpp` stands on both sides of each rule. What only a shell can see was planted, and run with
`tests/planted/cheats.toml`, which has no violation without them. The counts of settled entries stop at a limit.

| bug | rule | simulator | testnet |
| --- | --- | --- | --- |
| `never-settle` | `settled_came_back` | 1,200 | 100 |
| `third-spend` | `third_spend` | 1,500 | 1,500 |
| `blame-early-news` | `honest_peer_dropped` | 29 | 39 |

By `6ca0a65` the testnet caught `blame-early-news` in only 3 runs of 8, and at `87bc452` in 2 of 8, by one violation each. So the scenario's `spread` is now 4 s,
and 8 runs of 8 caught it, by 24 to 32.

No bug was planted for the testnet's `blocks_forgotten`, nor for its watch on honest links under spam.

## Wrong guesses

- **That a wallet's node keeps its payer under the cap.** With a cap of 16 or 64 KiB, 5 of 800 swarm seeds "lost" payments. A payment
  refused for the cap had been repeated at a node that hadn't seen the others yet, or the sender had been wiped. The promises call that
  payer a cheat, so the judge now does. The same seeds pass, as do all of 1 to 2,000.
- **That spammers could be any nodes.** Most were then at home, and their uploads let out 9,000 to 18,000 a second. They are public now.
- **That the ledger would be the simulator's cost.** It is what each relay keeps: `double-spend.toml` at 1,400 nodes takes 2.3 GiB with
  a chain and 0.5 without, and paid-for spam up to 13 GiB. So the spam scenarios are a tenth of full size.
