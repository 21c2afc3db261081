# The last check: real nodes under faults, and a second reading

**What was checked.** Four records of 24 or 25 real nodes, with kills, power cuts, pauses, partitions, forks and late blocks, on fresh seeds. Three ran at `f8d72257`: one with wrong clocks, one with nodes of `a106f72f`, and one with hostile peers. A second with wrong clocks ran at `c42f3956`. The four cores were 82 to 97% busy.

## Finds

Each showed three times on the unchanged program, and passed with its trigger left out. All are remote. In the first four, a snapshot from zeros had come in parts with no `part`.

| | promise | what happens | at `96436352` |
| --- | --- | --- | --- |
| 1 | C8, C18 | A whole correction with `"part": 1` gets `204` and changes nothing, if it equals the old last part. | the same |
| 2 | C8, C18 | So does an unnumbered correction of an earlier part. The manual had promised `409`. | the same |
| 3 | C8, C18 | After a fork, an unnumbered correction takes in the wrong parts. | the same |
| 4 | C2, C15 | A repeat in one piece gets `409`, if the parts had overlapped. | `204` |
| 5 | R16, Z1 | A node is killed inside a block, and boots with a fast clock. A peer's live payment that the block replaced gets `404` until blocks show the time. Own payments and sales are right. | the same |

None is cured. `c42f3956` lists the first four as known issues. For the fifth, by reading, `DurablePool::history` asks `seems_expired` only of an entry whose fate it knows.

## What held

- **60,070 acknowledged payments.** No open one was missing from an honest pool at the end, and none was delivered twice. At nodes of this release no `confirmed`, `replaced` or account was false, and no sale was missed without a gap. Between nodes with no fault, the slowest took 8.4 s.
- In the first three records, no run of `first-hop-away` lasted over 16 s.
- The upgrade under load from all three releases, at `f8d72257`.
- Three cures of the clients, at both commits: an old ledger behind a round-robin proxy, the example wallet at an old ledger, and `submit` where a proxy has no account to give.

## The other flags

| flag | verdict |
| --- | --- |
| `unfunded` in a fork, and `ledger-behind` or `queue-full` just after a start or with no block since a boot | Known |
| 12 payments were late at a node that lacked the blocks that funded their payers. | Known: a late chain |
| A clock 45 s fast gave three early `expired` and three `bad-expiry`. | Documented: blocks overrule a clock only beyond a minute. |
| In doubt of the time, `lookup` found an expired payment. | Documented: such a node calls nothing expired. |
| `confirmed` in a dropped block, and `ready` too soon | Only at a node of `a106f72f` |
| 22 holes in a pool's stream | False alarm: each entry had truly expired. |
| Payments set aside while blocks were replayed | False alarm: in both records that were traced, the payer had no funds at that height. |
| A node with a fast clock was `ready` without one payment. | Not settled. A block confirmed its rival 0.3 s later. |
| Three answers took up to 1.3 s on a stalled disk. | Probably the busy cores: the node stood still for 0.4 s. Four forks on a stalled disk did not repeat it. |
| One `queue-full` came a second after a fast node took its peers' time. | Not traced. It resembles the known refusals while a pool is read again. |

## The second reading

| change | verdict |
| --- | --- |
| `day_judge.py`: a gap that names the sale counts | As strict as S8 and S9. But it also excuses a sale that was `seen` and never `confirmed`, against S21 and S32. It should count only while the stream has said nothing of the sale, or two hours after its expiry. It now does. |
| `test_again_may_be_a_retry…` | Stricter for L10 and N6. It departs from the words of L11 and L17: `again` is now refused beside an unfinished order. The journal records that cost. |
| The two tests of `may_travel` | As strict as L1. They no longer show that a `401` leaves it false, which is not promised. |
| 16 lying gateways' cases at once | As strict. No case or limit changed, and the cases share nothing. |
| `OneHonestPeerKeepsLiars…` | As strict. The liars now also hang up before the blocks, and `ThreeBlocksOverruleThem…` covers those that stay. |
| `Branches`: zeros reset an old ledger | Stricter, and as C18 says. |
| `Snapshots`: an unnumbered correction gets `409` | **Looser** than C18, and than `96436352`, which took that correction. The poster is told. |
| The proof that no rule can take an unnumbered correction rightly | Sound for its case. It does not show that a `204` is ever needed, so it excuses none of finds 1 to 3. |
| blocks.md: parts may give up their room | **Weaker** than C16's "may go on", and "split it in the same way" than C15. The poster gets `409`, but no known issue or expected failure has it. |
| shops.md: `ledger-reset` | As strict as S16. |

## Left out

Thin lines, full pools, spikes, Tor and privacy. Parts on a short disk were only read.
