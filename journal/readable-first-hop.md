# Why the first hop can read the payment

A spy that is a node's first hop knows who sent the payment. That is the whole of the 10% floor. It is natural to ask for encryption, so that the first hop knows the sender but not the payment, and a later hop the reverse.

This was studied in a scripted model before the present stem was designed, and not built. The model is not in this repository, and its figures were not repeated. They are the percentage of keys named by 10% spies, on four seeds.

| attacker | readable stem | sealed lanes |
| --- | --- | --- |
| listens | 11.9 | 1.2 |
| listens, and the node pays in its first hour | 11.9 | 8.3 |
| forces faults and delays; after 1, 100 and 1,000 payments | 13, 21, 21 | 3, 7, 10.5 |
| also takes the honest first hops' places; after 100 and 1,000 (one seed) | | 39, 85 |

In *sealed lanes*, every node sends its first hop four encrypted cells a second, whether it pays or not. A directory fixes which node opens them.

We decided against them, for five reasons.

- **Encryption alone gains nothing.** The first hop sees *when* you paid, and the payment appears half a second later. Without the cover traffic, 10% are still named.
- **They need a directory** of public nodes, so that a first hop can't choose who opens the cell. We have none, and without one listeners name 7.6%.
- **The gain does not last.** Against active spies, a day of normal use brings the figure back to 10%. An attacker who takes the first hops' places does far better than against a readable stem.
- **A first hop would pass on bytes that it can't check**, which breaks the third promise.
- They take some twenty new rules.

Someone who needs more than the floor can name a node that they trust with `--first-hop`, or use Tor.
