# What the fixes after `a106f72f` cost

Each bug's page has its own cost. These are the ones that users may notice.

| kind | cost |
| --- | --- |
| Speed | A payment that both first hops swallow waits for tallies before its sender launches it. A listed peer or first hop is of use one round trip later. A wallet makes one or two more requests for each call. |
| Availability | Nothing ships through `Watch` while no node is `watching`, or while the spare lacks a block that was read. While only one of several gateways answers, a payment is sent but the call fails. A faulty post of a block restarts shops' counts. |
| Formats | Data folders are format 4, and shops' events may take 256 MiB more. The wallet's file and the clients' book have new formats, which older programs refuse. A book keeps about 500 bytes for each order, for ever. |
| Protocol | Feature bit 5 adds `Declined` and `Height`, one small message for each link and block. Bit 6 adds a listing of a peer's pool, at 8 bytes an entry, after a long absence. |
| Programs | `lark` demands the API's token and blocks' `time`, and a snapshot needs a known parent. [The changelog](../CHANGELOG.md) has each step. |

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
