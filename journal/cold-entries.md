# Confirmed entries go cold

**The problem.** A settled entry stays in the pool's log until it expires. Each took 58 bytes of memory, and a start read and hashed its body in 4 to 5 µs.
An hour at 10,000 payments a second is 36 million entries. That would be 2 GB, and about three minutes to start.

## The design

With the chain's ledger, each segment but the newest 16 gets an [index file](../src/store/pool/segment_indexes.hpp), which holds the 40-byte row of each entry.
A confirmed entry that never had a rival then leaves memory, but for 12 bytes: its height, and a slot in [the table of ids](../src/relay/containers/position_table.hpp).

- **A new id reads no disk.** The table keeps 42 bits of each id's hash. Among 36 million, one new id in 120,000 matches falsely, and reads one page.
- **The file holds no fate.** A start adds its rows as open, and the ledger confirms them, as it always has. So a fork, a reset or a power cut can't make the file wrong.
- **An open entry holds up nothing.** Its row stays in memory, and those of its neighbours go.
- **A fork thaws** the rows that it reopens.

## Designs that were not built

These were judged by arithmetic, and not measured.

| design | why not |
| --- | --- |
| No memory at all, since the nonce is used up | That answers for a body, but not for an id in a block, a request or a lookup. |
| A filter for each segment | An hour is 2,700 segments, and a new id would ask each. |
| Fates in the file, so that a start skips the ledger | Every fork and reset would have to correct those files, in step with the ledger's own. |

## What went wrong

- Cold entries first expired unread. The store's model, run with one entry in a segment, then showed a needless gap in 2 of 3,000 seeds: a snapshot listed one again, and the pool no longer knew that it had delivered it. The last 131,072 are now read before their files go.
- Finding an id by its first half alone saved a read, but a test rightly demands the whole id. The newest entries now keep four more bytes.
