# The core as a library

**The problem.** Only a fork could relay another chain. The codec found the end of a transaction by its memo length, and 25 of the
relay's files knew of payers and nonces. `Fluff` held 14 smaller machines and appended to the pool in five places, and every class
with a `Context` could change the pool.

## What the core knows

A [`Chain`](../include/larkspur/chain.hpp) reads a `Header` from the front of some bytes: an id, a sender, a conflict key, an expiry and a
size. It also checks a signature. Those two methods are all that a chain must write. The wire did not change.

A [`Policy`](../include/larkspur/policy.hpp) is one node's judgement: accept, defer or reject. The base class is itself a working policy.
It takes two rivals, and follows blocks and rollbacks by id. Larkspur's accounts, fees and coverage are one subclass, in `src/chain`.

| choice | why | what it costs |
| --- | --- | --- |
| One `read`, not a method for each field | A variable layout is parsed once, and the relay makes no virtual call for a field. | 64 more bytes for each body in memory. |
| A policy judges the header, not the bytes | What is deferred must be judged again after each block, and its body is not kept. | A chain has two numbers of its own in a header. |
| An account is two numbers that only the policy reads | The store, with its rollbacks, then serves any chain, and its files did not change. | A chain with a larger account state must keep that itself. |
| A conflict key counts within one sender | Waiting for witnesses and the limits on stems both go by sender. | A chain of coins, where one transaction spends several, is not modelled. |
| Expiry stays in minutes, rounded down | Catch-up groups the pool by minute. | A transaction leaves the pool up to 59 s early. |

The alternatives in that table were weighed and not built.

**Ids that leave the signature out.** Larkspur turns spam away before checking its signature, and remembers the id so as not to fetch it
again. That is safe because its id covers every byte. Stellar's does not, so a stranger could have had a real id remembered on the word of a
forged body. Such a chain now has each body checked first, and that is the default. It pays a signature check for each piece of spam.
`tests/relay/other_chain_test.cpp` has the cases. One fails if the order is swapped, and one if a wallet's repeat is not checked.

## One door into the pool

[`Admission`](../src/relay/admission/admission.hpp) is the only class that can write the pool. It takes candidates from a queue, and returns an
outcome for each. `Relay` passes that to `Fluff`, `Sync` and the node's own payments. Admission calls none of them. A policy changes an entry's
fate through Admission too. `OwnPayments` is now told of each append, so it no longer scans the pool or keeps a second table.

`tests/tree` holds the code to this: who has a writable pool, who can include a stem's header, and which words the core may not use. The first two
list the exceptions, so a new file is covered without being named. clang-tidy rejects recursion within a file of the relay. The circle of eight
methods had already gone with the excess spends, before this work.

## What went wrong

- **The simulator became 11% slower.** Three causes were found with `perf`. Every body asked whether a catch-up could advance, the policy was
  a cache miss, and the salted hash had stopped being inlined. With those fixed it takes 10.9 and 11.1 CPU-seconds, where it took 10.7 and
  11.3 (`normal.toml`, 700 nodes, one thread, run side by side).
- **`Declined` can't do with one holder for each transaction.** All tests and 300 swarm seeds passed without the second. But each spammer that was
  dropped then cost a catch-up with every peer. In `spam-conflicts.toml` on 80 nodes, offers rose from 14.9% to 21.2% of a home node's payload
  (seed 2: 12.2% to 19.2%). It is back, with a test. `Declined` went only from 334 lines to 322.

## Before and after

Some behaviour changed: a wait for witnesses now ends before the next body, and a third spend of a wallet's own counts as deferred. On 1,400
nodes, seed 1, from `ff19be7` to `63548fa`, which includes other changes:

| | before | after |
| --- | --- | --- |
| `normal.toml` | | the same report, but for its cost |
| `hostile.toml`, seconds to 99% of nodes, p50 / p99 / max | 1.220 / 3.797 / 6.207 | 1.216 / 3.840 / 6.154 |
| `hostile.toml`, overhead at home / in the network | 4.6% / 10.9% | 4.6% / 11.0% |
| swarm seeds 1 to 300 that broke a promise | | 0 |

**The core did not shrink by a quarter.** These are lines of `.hpp` and `.cpp`. The core is `src/relay`, `src/wire`, `src/tx` and `include`. Both
totals leave out the three files that set up a whole node.

| | `5504196` | just before, `75aae2a` | after, `63548fa` |
| --- | --- | --- | --- |
| `src/relay` alone | 6,322 | 7,010 | 5,793 |
| the core | 7,058 | 7,857 | 7,780 |
| the core and `src/chain` | 7,058 | 7,857 | 8,632 |

`src/relay` is smaller only because files moved out of it. What left the core for `src/chain` was made up by the documented interface, the default
policy, the headers of three classes where there was one, and the header of tuning constants with its reasons. We had estimated a core of 4,500 lines.
An interface does not remove rules, and only removing rules would have got there.
