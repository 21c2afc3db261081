# What admitting and confirming cost

**The problem.** The policy, the pool's index and blocks took 10 to 12 µs of the deciding thread for each payment. At 100,000 a second the whole thread has 10, and these should take about 3.

**The floor.** A payment must touch about six places that no cache holds: its id's slot twice, its payer's account twice, its payee's, and its row. A miss costs 370 ns alone, and 20 when it overlaps with others.
So the floor is 2.2 µs without prefetching, and about 0.1 with it.

## Each step

These are from `build/bench/store_pool_bench`: 10,000 payments a second, a million accounts, Zipf 0.8, and messages of 32. They are microseconds of the thread's own time.
Each row is one run, on a machine whose load varied, so differences under a fifth mean little.

| step | admitting | confirming |
| --- | --- | --- |
| Before | 4.9 | 4.8 |
| [Tables](../src/relay/containers/position_table.hpp) that grow without reading their entries, ids prefetched, and no body read for a confirmation | 2.9 | 2.6 |
| [Payers](../src/chain/payer_table.hpp) that hand on their memory, and are forgotten without a review once all their spends are settled | 2.3 | 1.5 |
| Accounts in a flat table, prefetched | 2.3 | 1.6 |

The parts of each step were not timed apart. In three alternating runs under a heavier load, the old code took 12.8, 12.2 and 13.1 µs in all, and the new 4.7, 4.1 and 5.2.
So it is 2.7 times as fast, and still above its aim. No function has more than a tenth of what is left. The largest are the accounts, the payers and `malloc`.

A real home node at 400 payments a second (`larkspur-lab capacity wallets --rate 400 --seconds 30`, one run) went from 112 to 40 µs a payment, and from 104 to 74 MiB. That includes the work on links and signatures.

**The price** is about 15 more bytes for each entry that is not [cold](cold-entries.md), by calculation. On an open ledger that is every entry.

## Wrong guesses

- **That the accounts were being prefetched.** g++ saw no effect in a function of nothing but prefetches, and compiled it to a return. An empty `asm volatile` keeps it.
- **That mending this would gain a microsecond.** The accounts' comparisons fell from 12% of the profile to 5%, but the prefetches then took most of the difference. They seem to wait for the TLB. With huge pages from glibc, one run took 3.7 µs.
- **That the relay sees a message first.** The link's inbox asks of each transaction whether it is worth a signature check, so it prefetches too.
