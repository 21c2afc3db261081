# Runs, old ledgers and restored watches

**What was checked.** The fixes of the clients, wallets and examples from `b28aee4b` to `01a1b2d5`. The programs ran unchanged, as separate processes, behind nginx and beside earlier releases. Each find passed with its trigger left out.

## Finds

| | promise | what happens | from | cured by |
| --- | --- | --- | --- | --- |
| 1 | N6, L23 | At an older node or behind a balancer, one mistyped fee or amount stops a wallet's later orders. | `b28aee4b` | `a42c3b08` |
| 2 | orders.md | One node's `current` vouches for another's unspent nonce, and a bump that has lost is reported. | before | `a42c3b08` |
| 3 | L1 | `submit` with no `account` before it believes a proxy's second node. | before | `a42c3b08` |
| 4 | L22 | Blocks that a restored chain replays count as new, and the processor ships a replaced sale. | `e636b2d0` | `01a1b2d5` |
| 5 | L22 | The processor ships on a restarted open ledger. | before | `01a1b2d5` |
| 6 | L5 | shop.mjs ships an underpaid order that it is no longer given. | before | `a42c3b08` |
| 7 | L3, L12 | Two nodes take turns behind nginx, and one is on a lost branch. `wait_until_safe` returns for a replaced sale, and `cancel` succeeds for a payment that is made. | before | open when the check ended |
| 8 | L4 | The example wallet says "not paid" on an old ledger's word. | before | the same |
| 9 | clients' READMEs | `submit` never sends if a proxy loses the account's answer, or serves a page there. | `a42c3b08` | the same |

## What held

- A large batch across a restart, and a new node beside each earlier release behind one proxy.
- Odd values of `run`, and the headers that browsers need on its refusal. A gateway shows no `run`.
- `undone` through stops and kills, for forks up to 75 minutes after the payment.
- 27 of 28 earlier reproductions. The other trips over find 9.
- No changed test was looser than its promise.

## Left out, and leads

- A real browser against `run`, older Python and TypeScript clients, light wallets at an old ledger, and TypeScript's `Watch` were not run. `again` and the spares' dropping of keys were mostly read.
- A `Watch` counts its 21 blocks afresh whenever a node is not `watching`, or its program restarts. On a slow chain it may never finish.
- An old ledger's `replaced` is still saved, and then bars `--was-paid`.
