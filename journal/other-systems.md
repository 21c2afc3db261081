# Other systems, on the same work

Our baselines are other protocols written by us, inside our own lab. They can't tell a reader how the relay compares with software that people really run.
So Monero's daemon and js-libp2p's gossipsub were each given the same work as Larkspur Relay, at `5504196`.

Every node was a real process on one machine, with no delay on its links. There were 10 public nodes. Times run from submission until the last node had
the payment. Bytes are a home node's, counted at its sockets, as a multiple of the payments' own size.

| work | system | seconds: p50 / p99 | bytes |
| --- | --- | --- | --- |
| 30 home nodes, 5 payments a second | Monero 0.18 | 2.93 / 6.01 | 15× |
| | Larkspur Relay | 0.23 / 0.99 | 1.5× |
| the same, with one public node frozen | Monero 0.18 | 4.52 / 51.5 | 14× |
| | Larkspur Relay | 0.24 / 2.15 | 1.5× |
| 20 home nodes, 400 payments a second | gossipsub, with Ethereum's settings | from 0.04 / 0.15 to 0.21 / 0.74 | 9.5× |
| | Larkspur Relay | 0.12 / 1.12 | 1.6× |

What this does not show:

- How well each hides the sender. Monero uses Dandelion++, and gossipsub makes no attempt. No spies were run.
- How each does on a large network, or with real latency. Without link delay, the times are mostly each protocol's own timers.
- The present code. The scripts are not in this repository, and `make figures` does not repeat these runs.
