# What the fixes after `a106f72f` cost

Each bug's page has its own cost. These are the ones that users may notice.

| kind | cost |
| --- | --- |
| Speed | A payment that both first hops swallow waits for tallies before its sender launches it. A listed peer or first hop is of use one round trip later. A wallet makes one or two more requests for each call, and takes 5 s to say a true `unfunded`. A shop makes three more for a sale that ships on `confirmed`. A `409` waits for a sync, and about two blocks after a boot wait for one more. A node that lacks blocks keeps up to 12 MiB of what it turns away. A start whose logs may lack a fork checks their verdicts, which took 5.4 s in place of 1.6 for 300,000 sales. |
| Disk | The pool, the ledger and the events are written twice. A busy node's folder is 1.8 to 2 times as large. |
| Availability | Nothing ships through `Watch` while no node is `watching`, or while the spare lacks a block that was read. While only one of several gateways answers, a payment is sent but the call fails. A faulty post of a block restarts shops' counts, and a flood of evidence hides them. After a boot, wallets get `503` until the chain has posted its newest block, unless the node's peers agree on the time. Of 20,000 random simulated runs, [49 break a promise where three did](outside-checks/last-runs.md#the-swarm), nearly all by `ledger-behind`. On thin, changing lines 47 of 300 do, where 42 did. A sender with a proxy refuses what its upload can't carry, and some wallets when Tor's delay leaps. A payment that an older node refuses, or another node behind a balancer, holds its nonce until it expires or is cancelled. At an old ledger a bump fails, and a cancellation waits. After any start, nothing ships on `confirmed` until the next block. An order that no wallet saw confirmed is in doubt once nodes forget it. |
| Formats | Data folders are format 5, and shops' events may take 256 MiB more. The wallet's file and the clients' book have new formats, which older programs refuse. A book keeps about 500 bytes for each order, for ever. Commits between the two releases must not be run on these files again. |
| Protocol | Feature bit 5 adds `Declined` and `Height`, one small message for each link and block. Bit 6 adds a listing of a peer's pool, at 8 bytes an entry, after a long absence. Bit 8 marks the steps of a launch, and bit 9 adds a message with a peer's time. The API gains `run` and `current`. A dial to a pinned key has a handshake of its own. |
| Programs | `lark` demands the API's token and blocks' `time`, and a snapshot needs a known parent. A program that gives no order ids, and ends abruptly after `pay`, has equal orders refused for up to 20 minutes. `again` beside an unfinished plain order is refused, and so is a correction of a snapshot whose parts have no numbers. A chain must not wait for `ready` before a node's first block. A wallet under Node.js writes to `~/.local/state/larkspur`. Building needs OpenSSL. [The changelog](../CHANGELOG.md) has each step. |

## Measured

Both commits ran in turn on an idle AMD EPYC with 32 cores. `larkspur-lab sim scenarios/black-holes.toml`, at full size and on fresh seeds, broke no promise at either. Times are p50 / p99 / slowest, in seconds to 99% of the nodes.

| seed | `a106f72f` | named | `191c86a3` | named |
| --- | --- | --- | --- | --- |
| 71001 | 0.44 / 1.01 / 1.44 | 10.8% | 0.44 / 1.01 / **3.20** | 10.9% |
| 71002 | 0.44 / 1.03 / 1.46 | 10.9% | 0.44 / 1.03 / **3.43** | 10.9% |
| 71003 | 0.44 / 1.02 / 1.46 | 11.3% | 0.44 / 1.02 / **3.40** | 11.3% |

Three more seeds ran in the same way after the last fixes, and broke no promise either.

| seed | `a106f72f` | named | `2f51fccb` | named |
| --- | --- | --- | --- | --- |
| 73001 | 0.45 / 1.04 / 1.48 | 10.6% | 0.45 / 1.08 / **3.37** | 10.6% |
| 73002 | 0.44 / 1.05 / 1.86 | 11.1% | 0.44 / 1.08 / **3.77** | 11.1% |
| 73003 | 0.45 / 1.02 / 1.48 | 11.0% | 0.45 / 1.08 / **3.34** | 10.9% |

So the slowest payment takes two seconds longer, now that [a sender waits for proof](bugs/silence-taken-for-a-black-hole.md). A home node's overhead rose by a tenth of a point at most.

Real nodes ran three times each, in turn, on an idle machine of the same kind. Every payment was in time in every run. Each cell has the range of the three.

| `larkspur-lab capacity … --seconds 8` | `a106f72f` | `96436352` |
| --- | --- | --- |
| `network --rate 30000`: slowest to any pool, seconds | 0.13 to 0.17 | 0.12 to 0.19 |
| The same: slowest answer to a wallet, seconds | 0.06 to 0.08 | 0.07 to 0.08 |
| The same: a node's folder, MiB | 253 to 256 | **462 to 465** |
| `wallets --rate 3000 --one-at-a-time --restart`: slowest answer, seconds | 0.04 to 0.12 | 0.04 to 0.13 |
| The same: the public node's folder, MiB | 126 | **230** |
| Processor seconds of both runs together | 271 to 288 | 270 to 289 |

So the spares cost room, and no speed that shows on that disk. A disk that is slow to write was not measured.

The figures for light wallets' traffic, for many keys and for fees in a spike were not measured again.
