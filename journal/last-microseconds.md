# The deciding thread's last microseconds

This follows [reading the pool once for all peers](batches.md).

## The problem

`capacity relay --rate 100000 --peers 120 --cores 16 --block-every 1 --skew 0.6 --seconds 30 --drain 15` failed every run, since blocks made 2.5 to 15% of the deliveries.
We suspected a window at the home node. **It was the relaying node's deciding thread**, which needed 11 of its 10 µs. That node fell 10 s behind, and the home node stayed within 0.1 s of it in two runs of three.

A backlog also made it slower. From 262,144 open entries on, each entry was added to [a digest](digests.md), and taken out again a second later. This load has about 350,000 open.

## Results

On 32 idle EPYC cores, in turns, on seeds 76200 to 76202. The figures are the relaying node's.

| | `af0fb78d` | with the changes of the next table |
| --- | --- | --- |
| In time, a second | 94,516, 96,625, 74,268 | **100,000 in all three** |
| Deliveries that only a block made, at all nodes | 15, 10 and 17% | **None** |
| The slowest payment, s | 10.6, 12.6, 12.3 | 0.8, 2.1, 0.3 |
| The deciding thread, µs | 11.3, 11.7, and 9.3 with many left to blocks | 9.2, 9.9, 8.7 |
| The median step, s | 2.1, 2.3, 2.2 | 1.4, 1.9, 1.0 |
| Memory, MiB | 1,376, 1,435, 1,409 | 1,306, 1,377, 1,069 |

Seeds 76210 to 76212 then compared that program with `db9a1759`, which has [the later changes](#later-changes). **Each failed one run**, with 30,685 and 51,450 a second in time.
In those two the host had kept the machine's processors waiting for 249 and 440 s, against 7 s at most in all other runs. The other four passed, with 8.0 and 8.5 µs before, and 8.4 and 8.8 after.

## What each change gains

These are µs for a payment on the deciding thread, from `perf` on a crowded Xeon, with 110 to 120 peers. Each is from one profile before and one after, so trust the first digit only.

| change | before | after | floor |
| --- | --- | --- | --- |
| A tally hashes the ids where the pool keeps them, and copies no entry | 0.85 | 0.35 | 0.25: a hash for each peer |
| On a chain, only what has been open for 5 s is digested | 0.7 | 0, until blocks are late | 0 |
| The pool's writer frees old bodies, and its queue keeps its size | 0.7 in the allocator | 0.35 | 0.1 |
| A payer and its bid are prefetched, and their table is emptier | 0.55 | 0.35 | 0.15 |
| A page has a mask for each slice, and its bodies' sizes | 0.35 | 0.28 | 0.15 |
| A worker sets the socket's low mark | 0.07 | 0 | 0 |
| [The heap moves to huge pages](../src/program/huge_heap.hpp) under load | 7.8 in all | 7.3 | |

The last is one pair of runs side by side at 100,000 a second, with no signatures checked. A pair at 40,000 showed no gain. It gathers only pages that are there, so it costs no memory, unlike glibc's own setting.

## Later changes

These were made for smaller machines with wallets and many launches. **At 100,000 a second they gain nothing that we could measure.**

| change | gain |
| --- | --- |
| Prefetching the ids that peers name, own records, and a body's count for writing | Not measured alone. Looking up named ids had taken 6 to 14% of the thread on eight-core machines. |
| A loop that works for over half of its time hands small writes to workers too | In `capacity network --rate 10000 --one-at-a-time --homes 4`, public nodes went from 22.1 and 22.6 µs to 17.8 and 20.1. |

That last figure is from a first version, which did so whenever the workers were loaded. At 2,000 a second it cost 3% more in all, and made stems wait for a worker on a loop with time to spare. The final condition was not measured at such a node.

## Where the memory is

`heaptrack` on `capacity alone --rate 20000 --peers 112 --block-every 1` found 264 MiB at the peak. The last column is calculated.

| | MiB | at 100,000 a second |
| --- | --- | --- |
| A million accounts | 85 | 85 |
| The last 5 s of bodies, which lagging peers are pushed | 48 | 150, which is their limit |
| A step: its text, its bodies and its batch | 36 | 180 for each second that a step covers |
| RocksDB's memtables | 30 | 100 or more, since a step overfills them |
| Payers with open payments | 27 | 110 |
| Links' tables of keys | 15 | 15 |
| The pool's index and log | 14 | 100 |

So memory follows the length of a step: a node whose steps took 0.8 s had 881 MiB, one with 1.0 s had 1,069, and one with 1.9 s had 1,377. The rest is probably what some twenty threads' heaps keep after their peaks. That was not measured.
A body no longer has 56 bytes of padding, since pushes count no references. That saves 12% of the bodies' memory.

## What lost, and wrong guesses

- **Skipping the search for own payments while there are none** would save 0.1 to 0.4. But a peer could time it, and learn whether the node is sending.
- **One buffer for a whole batch** was not built. One body that is held for long would keep its whole buffer, and a peer can choose which.
- We blamed misses for the tallies' cost, but it was copying each entry's fields. That is why prefetching alone had gained so little.

## What is left

**The aim of 7 µs is missed**, and a step still takes 0.8 to 1.9 s. No function has over 0.3. A payment is judged twice, before and after its signature's check, which with the prefetches takes 0.7. A step looks each id up four times.
