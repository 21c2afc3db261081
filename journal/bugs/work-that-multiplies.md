# Work that keys, sales and strangers multiplied

The store's model plays short scripts, so it can't see a cost that is the product of two large counts. These three were found by reading, and each was then shown by a test.

## Every key copied every gap

A gap is written once, but a key's stream copies those that it is owed at its next event. A gap has up to 8 KiB of ids, and a long absence makes one for each block.
After 600 gaps, one sale to each of 100 keys put 498 MB into one batch, and held the event loop for 1.3 s. The copies also pushed out the keys' own unread events.

A copy now leaves the ids with the original, and only the first key reads that from the disk. So a copy takes about 120 bytes. Once the original has been deleted, the gap has its height and count, but no ids.

That was still the product of keys and gaps. A stream now copies nothing, and [leaves a few signposts](../watches.md#gaps).

## Cleaning waited for the disk, and sales did not

The events' log cleaned 512 items for each sync, however many came meanwhile. With 800 sales in each sync, it had 33 MB after 40 syncs, where 21 MB were allowed.
Now only the start of a file waits for the disk.

## Strangers could order proofs

A proof takes 29 µs of the thread that decides, and was made anew for each request. A request costs its peer 56 bytes, and a public node excused the answer as it does a body.
At the peak rate, a link's allowance pays for 1,300 a second. So by arithmetic, 27 links and one double spend would fill the thread.

The newest 8 MiB of pieces are now kept. A dispute's first two are made for nothing, and any more cost the asker 1 KiB of its budget. The figures are the proofs that twenty strangers drew in 10 s, in `EvidenceForStrangers`.

| they ask for | before | after |
| --- | --- | --- |
| one dispute | 25,520 | 1 |
| 12,000 large ones, in turn | 128,000 | 45,880, from the 24,000 first pieces and the links' savings |

The price falls on an honest peer too, if it asks for a piece that is no longer kept, of a dispute that has had its two.
