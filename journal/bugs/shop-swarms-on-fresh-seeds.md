# What 40,000 fresh seeds of the shops' swarms found

On `e388099b`, 28 of 20,000 runs of `swarm --shops` broke a promise (from seed 62000000), and 21 of 20,000 with `--edges` (from 61000000).

| failure | `--shops` | `--edges` | cause |
| --- | --- | --- | --- |
| `silent_rival` | 12, such as 62000188 | 0 | The lab's. A start with a fast clock expires an entry, and `SimShop::restarted` leaves it recorded as covered. Ending that cover cured all nine seeds that were replayed. |
| A gap, while a node held the payment | 62004558 | 0 | Not traced. Clocks are up to 208 s off, and every public node is wiped. |
| Neither a sale nor a gap within 30 s | 0 | 61003582 | Not traced. Pools hold 0.16 MB. |
| Payments that some nodes still lacked at the end | 0 | 61010599, 61012659, 61018216 | Not traced. The first has pools of 0.18 MB. The second has one seed, wipes every home node, and pauses half of the public ones for 41 s. |
| Only late | 13, such as 62015105 | 14, such as 61005414 | Not traced |
| Refused needlessly | 62013859, 62019440 | 61002547, 61014707, 61015982 | Not traced |

`--trace` refuses the transactions of the second and third rows, since it follows only wallets' submissions.

## 19,700 more

20,000 of each kind were begun, from seeds 85000001 and 86000001, on a crowded machine. These finished. None had a loss, an unpaid sale, a missed sale or a stale answer.

| commit | `--shops` | `--edges` |
| --- | --- | --- |
| `96436352` | 3,100 | 2,400 |
| `e964743c` | 2,400 | 2,400 |
| `ef2a9e15`, before its last rebase | 2,500 | 2,400 |
| `540f9beb` | 2,200 | 2,300 |

| failure | seeds | cause |
| --- | --- | --- |
| **A final `bad-expiry` for valid payments** | 85001168 | [Cured](peers-time-was-half-used.md). They now get `ledger-behind`. |
| **`covered` with under two minutes left** | 85011060 | [Cured](wrong-answers-by-the-peers-time.md). Three nodes went by a peer's slow wall clock. |
| **The same stem over and over** | 86002314 | Pools hold 0.15 MB, and every public node pauses for 34 s. Not traced. |
| `ledger-behind` for valid payments | 40 of the last 4,700 without `--edges`, such as 85005610 | The time is [in doubt](time-that-nothing-bore-out.md). The judge excused that in the first two commits. All 22 that were replayed with right clocks passed. |
| A count that stalls, with clocks over a minute off | 85002326, 85002504, 85003137, 85010030 | The same. All pass with right clocks. |
| Late, after a wipe whose chain starts over 11 s late | 85000255, 85000514, 85001528, 85002456, 85005432 | [That wait](late-chain.md). All pass without it. |
| A count that stalls | 85008152, 86003437 | Not traced |
| Late | 85007345, 85010058, 85010690, 86000424, 86002426, 86002488, 86007475, 86010063 | Not traced |
| A needless `proxy-down` or `queue-full` | 85004606, 85007022, 86010963, 85007318 | Not traced |
