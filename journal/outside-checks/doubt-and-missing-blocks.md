# A node in doubt, and a node that lacks blocks

This checks two fixes from outside, on real nodes: `9db362007`, for a node whose time is in doubt, and `382c6476e`, which makes evidence of what a node turns away. Its author wrote neither.
Each find showed at least twice, and not once its trigger was left out.

## Finds

In 1 to 4 one node lies between the shop's side and the rival, and it alone lacks blocks. The shop's count passes 10 s.

| | how it showed | cause |
| --- | --- | --- |
| 1 | That node's blocks stop under `--block-timeout` before the sale of a newly funded cheat. The count reached 38 s. | It did not yet know that it lacked blocks, and never fetched the two spends again. |
| 2 | It restarts, on a chain whose blocks have no `time`. The count reached 23 s. | It kept what it turned away only on a dated chain. |
| 3 | The cheat first sends it two far-dated spends of the nonce, and the shop's side one that soon expires. The count reached 23 s. | The pair was offered once, and that offer was used up. |
| 4 | 14,000 unfunded pairs come before both spends. The count reached 17 s. | The real offer queued behind them. |
| 5 | A node is 30 minutes slow, and has one block that is as old. One of four peers bears it out. A sale with 29 s left had a count of 16 s. | The lowest peer's time alone ended the doubt. |
| 6 | That peer keeps hanging up. 300 sales had 4,500 `uncovered` in 30 s. **The first fix caused this.** | Each link ended the doubt, and so the contradiction. |
| 7 | A liar links first after a boot with a right clock, and leaves. Beside older peers nothing was covered 70 s later. **The first fix caused this.** | One link of one counted as most peers, and that was latched. |
| 8 | After a boot ten minutes fast, every entry of the catch-up had a wrong `at_ms`, though all peers were honest. | The bodies came before the peers' time was heeded. |
| 9 | A slow node that went by its peers lost its links, and covered a sale that had expired. The count was 0. | It forgot that they had contradicted its own clock. |
| 10 | One peer of four gave a time that was 115 s slow. A slow node covered a sale with 19 s left. The count was 0. | Covers went by the nearest peer's time. |

`749faea0` shows 1, 2, 5 and 8 to 10 too. 3 and 4 are ways around the second fix. No test was loosened, and no judge has a new excuse.

A short look at `ec153f7eb` found one more, which that commit caused. Behind a slow way up, a home node sends a `Status` on its quiet links, which should carry only stems and keep-alives.

## What held

- Five nodes of `a106f72f` ran beside four new ones, of which three had booted with wrong clocks and were sent rivals of any date. No link was lost and nobody was banned. All 1,560 payments were everywhere 0.4 s after the blocks came.
- Nodes of `a106f72f` take the new offers, and end the cover. The latest possible expiry overflows nothing.
- 14,000 unfunded pairs cost no honest link.

## Leads

- Those pairs fill each peer's places for awaited offers. It then asks for the list again and again, at about 20 kB/s on each link.
- A chain's software that repeats a stale block after a restart should give find 1 too.
- Beside one honest outbound peer, a silent one that comes and goes should move the time with each link.
- A full node that lacks blocks keeps nothing of what it turns away.

## Afterwards

`1495428cb` cured 2, 3, 5, 6, 7 and 9. The scripts of all but 3 were run again, and show nothing. That of 1 still shows, by a race at the first missed block. It, 4, 8 and 10 are [known issues](../../docs/known-issues.md).
