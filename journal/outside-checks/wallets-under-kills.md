# A short check of the wallets and the example shops

Checked at `749faea0`, on the real programs and the development chain, for a few minutes. It is a smoke test.

## Finds

None.

## What held

- The three wallets paid 775 named orders in three runs: at a node, through gateways, and behind a proxy that chose between two nodes and cut 15% of its answers. They were killed 412 times, each call was retried, and every third order was repeated after it succeeded. Every payee's final balance was exact.
- The command-line (one run) and Python (three runs) wallets of `a106f72f` paid at the new node, and the new wallets went on from their files.
- Both example shops, killed every 1 to 4 s, shipped each paid order once, even one that was paid twice. Neither shipped a short or an unpaid one.
- The example processor, and so Python's `Watch`, took 616 orders in two runs while it was killed and cut off from each of its two nodes in turn. It shipped the 399 paid orders once, and no short one.

## Not checked

TypeScript's `Watch`, the example wallets, the guides, the network `lark`, old TypeScript books, old files with unfinished orders, forks, expiry, bumps, cancels, double spends, and nodes that are killed or wiped.

## Leads

- Through gateways, a Python call once raised `InDoubt` ("may have been confirmed, since its nonce is said to be spent") for a payment seconds old. A retry succeeded. A caller may take a passing doubt for a lasting one.
