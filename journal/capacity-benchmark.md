# A benchmark of capacity that checks every answer

## The problem

`bench/node_throughput.py` said that a node relays 30,000 payments a second. It has no chain, no wallets and few keys. [The study of capacity](study-capacity.md) added those,
and five nodes then carried 3,500. Beyond 12,000, with the limit raised, they acknowledged payments and delivered them late, which no count of throughput shows.

## The options

| option | why, or why not |
| --- | --- |
| The testnet, with `[chain]` | It judges every promise, but all bytes pass through the lab's proxy, and its chain and readers are made for hundreds of payments a second. Not tried at these rates. |
| Python, like the other benchmarks | A million accounts and blocks of 60,000 ids are beyond one interpreter. Not built. |
| The study's program | It has its own HTTP client, cipher framing and wire, so any change of the wire breaks it. |
| **A command of the lab, on the project's own codec and HTTP client** | Chosen. It follows the wire by itself, and `--program` runs an older node while the versions overlap. |

[The guide](../docs/research/capacity.md) has the method.
