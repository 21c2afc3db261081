# A payment's state is computed

**Problem.** The store's model gave a wrong answer in 10 of 15,100 stories. A state was stored in three places: the pool's fates, a ring of expired ids, and the records.
Each block, fork, snapshot and start had to patch all three, and the ring alone had eight calls for that.

**Decision.** [`verdict_of`](../src/store/ledger/verdict.hpp) computes the verdict from one commit of the ledger. The pool and the records only supply a payment's sender, nonce and expiry.
A lookup reads the newest commit, and the status shows the newest step that has been taken whole. Readers of the pool wait for the end of a fork.

## What the stories were

| wrong answer | cause | cure |
| --- | --- | --- |
| `expired`, though a fork confirmed a rival | Nobody patched the fate of a hidden entry. | The state is computed. |
| `"final": false` for a final payment, also in [an outside check](outside-checks/steps-and-pledges.md) | The ring had no height, so the newest block's stood in. | The spends have the height. |
| An own payment was forgotten under a slow clock. | Records went by chain time alone. | They go when the pool's entries do, by both clocks. |
| A fork needed a snapshot. | A block counted as old if its parent was, so one wrong date after a halt aged it. | Its child must be old. |
| `bad-expiry` after a kill | A wild block and a fast clock agreed on a minute, and the start took that for chain time. | A memory that contradicts itself leaves the time in doubt. That was half of the cure: the minute is also cut back to the newest block's. |
| `queue-full` for a cheap rival | The dearer rival was counted, though lower nonces left no money for it. | It no longer counts. |
| A page stepped over an entry. | The entry was deleted in memory, and a power cut brought it back. | Such a page waits for the sync. |
| `404` for an acknowledged payment | Its file had lost its copy once the pool had the payment, and the pool's entry had since expired. | Both copies stay. That doubles the outbox, to about 1,000 bytes a payment. |

Only the first two were stored states. The guess that all five kinds were was wrong.

## After damage

| what the model found | cause | cure |
| --- | --- | --- |
| The pool lost an entry, and readers were not told. | Damage took a file's newer mark and the record that only it vouched for. That passed for a torn tail. | A crash that tears a mark leaves an intact record past the other. So a bad mark and a bad record there are damage. |
| A reset gave shops no gap. | A kill came between the first block's commit and `had-blocks`, and only the next step wrote that. | A start writes it too. |
| A confirmed own payment that damage took from the pool was not served. | The outbox returns only what is unsettled. | None: the check was too strict. A block brings the payment to every node, and a story shows that a fork has it sent again. |

Calling every bad mark with a bad tail damage was weighed. But a power cut may tear both, and would then begin a new log for nothing.
So one case stays silent: two separate faults, one in the newer mark and one in the last sync's records, that leave no bad record just past the older mark. Readers [are told even so](limits.md#what-was-no-limit).

## A stranger's expired payment

A lookup has only an id, and the spends are found by sender and nonce. These options were weighed, and only the last was built.

| option | why not |
| --- | --- |
| A table of ids in the ledger | It doubles the rows that each block writes. |
| The spend's hash in each row of the pool | BLAKE2 for each payment, and a wider row. |
| A ring of heights | It must follow each fork, and can't turn `expired` into `replaced`. |
| **A ring of headers** | The sweep reads up to 32,768 bodies a minute, in slices of 1,024. Cold entries need none, since they stay until their file goes. |

## An own payment's verdict

An own record can outlast its block's spends: the node may have been stopped for hours, or finality may be slow. So something must remember the verdict.

| option | why not |
| --- | --- |
| The ledger keeps all spends while any record can ask | A chain whose `final` stands still would keep the whole network's spends for good. |
| It keeps only own payments' spends | The writer would have to know them, in a streamed snapshot too. A wallet can also repeat a payment after its block. |
| Erase verdicts at each fork, as before | Blocks waited for that, and a start had to find out whether a crash had cut it short. |
| **A note that names its block** | It counts only while that block stands, so a note that is missed or stale can only make an outcome unknown. |

**Wrong guess.** A sweep of all open records once a minute was to replace the two indexes by sender. With accounts on disk, it would have read one for each expired record.
