# The seventh check

This checks the rewritten store from outside: payment records, snapshots with `since`, the chain's time, the pool's changes, and the upgrade.
Its author wrote none of that code. It ran while the last changes came in, so each run names its commit.
The machine was busy throughout, and each run had one to four cores. [The sixth check](sixth.md) has the older promises that are not named here.

## Runs

`verdicts` is [a new recorder](../../tests/soak/README.md#every-answer-against-the-nodes-own-blocks). One of its runs has about 16,000 payments, 30 faults, 50 snapshots and 300,000 events.

| commit | runs | result |
| --- | --- | --- |
| `9ee564db`, with the records of `bd3c5fc0` | Outside `shops-mayhem`, `shops-blackouts`, `chain-mayhem`, `shops-freezes`, `chain-blackouts`, `shops-split`, `shops-flicker`, `fees`, `blackouts` and `mayhem`, seeds 17001 to 17010, on seven nodes at 150 a second | held |
| the same | Soak `disks`, `restore`, `repeats`, `aside` and `batches`, 17011 to 17015. Probes `snapshots`, `leaps`, `damage` and `health`, 17021 to 17024 | held |
| `206bea5a` | Soak `absence` 17016, on three cores | failed: find 4 |
| `206bea5a` | Verdicts `forks` 1, `clocks` 1 and 2, `sleeps` 1 and 2, `upgrade` 1, 2, 3 and 5, and `upgrade` 4 from `3fb37f5` | finds 1 and 5. Each also showed that `ledger-behind` had yet to be built |
| `476c975a` | Verdicts `forks` 17101 and 17106, `upgrade` 17102, 17103 and 17108, `clocks` 17104 and 17107, `sleeps` 17105 | finds 2, 3 and 6 |
| `4ddf539a` | Verdicts `sleeps` 17105 and 17201, `upgrade` 17202, `clocks` 17203 | held |
| `33bc0fee`, with the mend of find 3 | Verdicts `upgrade` 17108, `forks` 17301, `clocks` 17107 | held |

## Finds

| find | what | now |
| --- | --- | --- |
| 1 | After an upgrade, an own payment that was `replaced` before it reached any pool was `relaying`. It stayed so when a fork came, and a new block replaced it again. | Mended, unless the block that replaced it was a snapshot, or may have been the rest of one. |
| 2 | A confirmed payment that seemed expired kept the `height` of a snapshot that had listed it again, and that a fork had dropped. | mended in `4ddf539a` |
| 3 | A confirmed payment was `seen` for a moment, if a wallet first repeated it during a rollback of later blocks. | mended, with the test `AFirstRepeatDuringARollback…` |
| 4 | Three nodes returned within 17 s, after over two minutes away. Some payments and sales took up to 41 s. Fourteen nodes shared three cores, which were 95% busy. | Not confirmed, and like [a known issue](../bugs/sales-late-after-a-long-absence.md). With those three absences alone, on four cores, the slowest catch-up took 7.3 s at `476c975a`, and 6.8 s at `185ce3b3`. |
| 5 | `3fb37f5` missed a fork inside its first snapshot, and the upgrade kept its false `confirmed`. | Not mended: the old folder has no trace of the fork. |
| 6 | A node has its ledger reset, and starts with a clock that is hours fast. A confirmed own payment then gets `404` until the snapshot comes. | It is no false verdict, and the judge allows just that case. |

## The new promises

| promise | result |
| --- | --- |
| A copy that is kept by `/v1/pool/changes` is exact, by pages or a stream, through restarts. | held, in about 150 comparisons a run. Each leaves out payments that changed within seconds of it. |
| The parts of a snapshot count as one block, with a crash or a power cut between them. | held |
| `replaced` is said only when it is true, and always after a complete block. | never false; find 1 |
| No answer by id is weaker than the node's blocks allow, and `height` is the block's. | finds 2, 3 and 6 |
| `skipped-blocks` comes just for an incomplete snapshot, and `ledger-reset` just for a reset. Every key gets them. | held |
| A confirmed sale is shown or is in a gap. No gap names what a peer in reach holds. | held. The second was judged only with right clocks. |
| `seen` needs a witness. | held |
| A repeat gets `202` from the node that acknowledged it, also after its expiry. | held |
| `ledger-behind` and `unfunded` are each said only where they are allowed. | held from `476c975a` on |
| With the blocks' `time`, a wrong clock loses nothing, and changes no answer after eight blocks. | held |
| A pool's `epoch` outlasts crashes and resets of the ledger. | held |
| A node follows thousands of keys. | held, with 2,000 |
| An upgrade from `185ce3b3` among old peers loses no acknowledged payment and no cursor, after forks and resets, and with power cuts in the first start. | held, in 54 upgrades |

## Not checked

Evidence of a rival across one node, a new `epoch` after a wipe, the gap `too-old`, and an upgrade on a full disk.
Nothing ran for the 71 minutes after which records and blocks are forgotten. The older recorders post no `time`.
The older recorders last ran before `ledger-behind` came, but for the short run of find 4. Privacy, Tor, thin lines and the peak load were not run again.
