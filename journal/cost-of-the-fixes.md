# What the fixes after `a106f72f` cost

Each bug's page has its own cost. These are the ones that users may notice.

| kind | cost |
| --- | --- |
| Speed | A payment that both first hops swallow waits for tallies before its sender launches it. A listed peer or first hop is of use one round trip later. A wallet makes one or two more requests for each call. A `409` waits for a sync. Among black holes the p99 is about 0.1 s longer. |
| Availability | Nothing ships through `Watch` while no node is `watching`, or while the spare lacks a block that was read. While only one of several gateways answers, a payment is sent but the call fails. A faulty post of a block restarts shops' counts, and a flood of evidence hides them. After a boot, wallets get `503` until the chain has posted its newest block. An order that no wallet saw confirmed is in doubt once nodes forget it. |
| Formats | Data folders are format 4, and shops' events may take 256 MiB more. The wallet's file and the clients' book have new formats, which older programs refuse. A book keeps about 500 bytes for each order, for ever. Format 4 and the wallet's file gained more after `831a808e`, which must not be run on them again. |
| Protocol | Feature bit 5 adds `Declined` and `Height`, one small message for each link and block. Bit 6 adds a listing of a peer's pool, at 8 bytes an entry, after a long absence. A dial to a pinned key has a handshake of its own. |
| Programs | `lark` demands the API's token and blocks' `time`, and a snapshot needs a known parent. A program that gives no order ids, and ends abruptly after `pay`, has equal orders refused for up to 20 minutes. Building needs OpenSSL. [The changelog](../CHANGELOG.md) has each step. |

## Measured

Both commits ran in turn on an idle AMD EPYC with 32 cores. `larkspur-lab sim scenarios/black-holes.toml`, at full size and on fresh seeds, broke no promise at either. Times are p50 / p99 / slowest, in seconds to 99% of the nodes.

| seed | `a106f72f` | named | `191c86a3` | named |
| --- | --- | --- | --- | --- |
| 71001 | 0.44 / 1.01 / 1.44 | 10.8% | 0.44 / 1.01 / **3.20** | 10.9% |
| 71002 | 0.44 / 1.03 / 1.46 | 10.9% | 0.44 / 1.03 / **3.43** | 10.9% |
| 71003 | 0.44 / 1.02 / 1.46 | 11.3% | 0.44 / 1.02 / **3.40** | 11.3% |

So the slowest payment takes two seconds longer, now that [a sender waits for proof](bugs/silence-taken-for-a-black-hole.md). A home node's overhead rose by under a tenth of a point.

`larkspur-lab capacity network --rate 30000 --seconds 8` had every payment in time in all three runs of each.

The figures for light wallets' traffic, for many keys and for fees in a spike were not measured again.
