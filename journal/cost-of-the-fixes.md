# What the fixes after `a106f72f` cost

Each bug's page has its own cost. These are the ones that users may notice.

| kind | cost |
| --- | --- |
| Speed | A payment that both first hops swallow waits for tallies before its sender launches it. A listed peer or first hop is of use one round trip later. A wallet makes one or two more requests for each call. |
| Availability | Nothing ships through `Watch` while no node is `watching`, or while the spare lacks a block that was read. While only one of several gateways answers, a payment is sent but the call fails. A faulty post of a block restarts shops' counts. |
| Formats | Data folders are format 4, and shops' events may take 256 MiB more. The wallet's file and the clients' book have new formats, which older programs refuse. A book keeps about 500 bytes for each order, for ever. |
| Protocol | Feature bit 5 adds `Declined` and `Height`, one small message for each link and block. Bit 6 adds a listing of a peer's pool, at 8 bytes an entry, after a long absence. |
| Programs | `lark` demands the API's token and blocks' `time`, and a snapshot needs a known parent. [The changelog](../CHANGELOG.md) has each step. |

The figures for light wallets' traffic, for many keys and for fees in a spike were not measured again.
