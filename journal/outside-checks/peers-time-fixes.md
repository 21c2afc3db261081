# The fixes of the peers' time, on real nodes

The changes to the relay from `96436352` to `6def3056` were checked on real nodes, with wrong clocks, lying and older peers, full pools, thin lines and a mock of Tor.
No valid acknowledged payment was lost, and no saved data was deleted.

## Finds

| how it showed | since | at `6def3056` |
| --- | --- | --- |
| Beside one older peer, a node that booted 30 minutes slow acknowledged an expired payment, refused a valid one, and took none from its peers. | `93f18ab8` | It no longer acknowledges it. The rest is a known issue. |
| A silent peer that hung up every 3 s moved a fast node's time with each link. 300 sales got 4,800 `uncovered` in a minute. | `93f18ab8` | Cured. |
| A peer that says it is a year later does the same. | `96436352` or earlier | Open. |
| Beside one older peer, an old block bore a slow clock out. A sale with under a minute to live had a count of 21 s. | `96436352` or earlier | The count is 0. `covered` is a known issue. |
| After a boot with a right clock, one expired id had a whole lookup refused until a block came. | `ef2a9e15` | Cured. |

## What held

- The five finds of the last check are cured, but for `at_ms`.
- For 150 s all of a node's peers said that it was 3 hours or 10 days later. It lost no payment and no event.
- A full node handed a rival on within 3 s of a heal, also after restarts and to an older peer.
- On a line that was too thin, 3 own payments of 100 left outside a stem, where 59 had.
- With 60% of a proxy's circuits hanging, no payment was late.
- Two recorded clusters with wrong clocks, at `ef2a9e15` and `94baf550`, acknowledged 25,425 payments and lost none.

## Leads

- One `404` for an entry of the pool, 3 s after a boot with a fast clock.
- `/v1/pool/changes` removes entries as `expired` by a clock that is in doubt.
- Three old blocks that don't say `catching_up` overruled all peers at `ef2a9e15`, and a count ran.
- If that proxy also builds only 30 circuits a second, payments take up to 46 s. `96436352` is no better.
