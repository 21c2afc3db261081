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
