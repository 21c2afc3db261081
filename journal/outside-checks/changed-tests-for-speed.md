# The tests that changed for speed

This is a model's reading of `c800241b` to `637e1241`, by one that wrote none of it. Nothing was built or run, so *no fault* means only that reasoning found none.

## Looser

| what | finding | verdict |
| --- | --- | --- |
| `swarm --uploads --lines` 1036 | It had to pass, and is now expected to be late. | **Not justified.** It is an untraced regression. As many seeds fail as before, with 30% more late payments. |
| The same, 1133 | It took 18 s, and may now miss the 30 s. The known issue got worse to match. | **Not justified**, and not traced. |
| `longer-route` 9201 and 812 | The first passed at `c800241b`, and is pinned as late. The second now refuses, and is no longer late. | Disclosed, and not cured. |
| `ALagThatStands…` | Its lag was eased from 0.8 s to 0.5. Then it came to demand the refusal of steady wallets that it had forbidden. | A weaker product: they are cut after 2 s at 0.4 s, where it took 1 s. The floor stands, and the changelog now has the step. |
| `test_a_reset_of_the_ledger_leaves…` | The sale had to end as `confirmed`. Now it must only never be `expired`. | **Not justified.** Demand its last word again. |
| `AHomeSenderLaunchesAtNoPeerThat…` | It sets `restems = 0`. | With the defaults, a launch after five hops goes to the payment's sources too. |
| Memory | With a large ledger, each node takes up to an eighth of the machine's, and has no flag for it. | A new limit. The guide has it, but **the changelog has no step**. |
| A public node that is `Behind` | It ignores public peers' stems. | Weaker privacy. The protocol and the threat model now say so. |
| The judge's payer cap | It still excuses all above 512 KiB, though nodes take up to 4 MiB. | Unchanged, but no simulation holds a node to the earned cap. |

## As strict, or allowed

| what | why |
| --- | --- |
| Real wallets wait for one block less | They skip fewer turns, and fresh funds still wait. That is more load, with no new excuse. |
| A cluster's warning of overload | It leaves out the least round trip, which is distance. |
| `capacity` | Pushers wait until their payments are in the first pool. Deadlines are as before, and a wrong answer to a question fails the run. |
| `chain.lifetime` | The judges follow it, and its default is the old 20 minutes. No `confirms_after` was shortened. |
| Resets, in the model and the process tests | A reset now keeps the events. Lost tables are still tested, though the model no longer removes their folder. |
| `test_such_an_order_does_not_ship…` | The shop need only have saved the gap's cursor. It still gets 2 s in which to ship wrongly. |
| Quiet stems, relaunches, the thin download, the restart, stray files, the alerts | They are ported, with the same faults. |
| The lanes' tests | They moved, and run for AVX2 too. |
| Other moved seeds | They are expected failures that had stopped failing. [Their shares](changed-tests.md#seeds-that-moved-with-further-hops-and-watermarks) did not rise. |
| Drains, SIGHUP, a gateway's `/readyz`, the earned cap | Each is an addition, or has its upgrade step. |

## What earlier readings left

| what | verdict |
| --- | --- |
| The store tests' 5 minutes | Sound as a guard against hangs. But `eventually` can't show that anything is prompt. |
| The thread sanitizer's suppression | Needed, and wide: it hides any race with a frame of RocksDB in either stack. That includes our buffers while RocksDB reads them. We derive only a logger from its classes. |
| `caution` | It gave figures, and no verdict. They are gone with the count that they measured, and the changelog says so. |
| `cover_times` | Figures too. It times the same sales, and an unpledged one counts as infinite. |
| `hostile_majority` | It moved to `honest_sales.cpp`. It excuses only a slow cover or pledge there, and no longer a missed or unpaid sale. |

## The product

| what | finding |
| --- | --- |
| A stem that is sent again after a block | **A leak, cured in `eaf89420`.** A public sender with quiet links repeated it to a peer that feigned a lower height. No relay does that. |
| A stem that has looped | **A leak, cured in `eaf89420`.** Two copies with 3 hops and 1 made a bystander launch, and not a holder. |
| Further hops | No launch with honest hops was found. If the first hop swallows, two sources that withhold can still draw further hops, since the second hop did lack the payment. |
| Half-length scalars | No fault. The fraction is modulo 8L, and its denominator is odd and below L. So both equations agree for points of any order. |
| Lent pushes and log pages | No fault. A body's place is written once, before it is lent, and a push keeps its pages alive. |
| The earned cap | No fault. It follows from the account wherever limits are made. Older nodes differ, as the changelog says. |
| Quicker steps, named accounts, the reset, drains | No fault. |
| `Alias` | No fault. A false one costs an inbound peer its launch, and not its push. |

## Not read

Most new test files, the clients, the command line, the ban list, the gateway's searches, the lanes' field arithmetic, and most of the lab's stand-in chain.
