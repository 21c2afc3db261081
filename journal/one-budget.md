# One budget for each peer

## The problem

Each attack on a node's resources had been given a meter of its own: for repeats, for scans of the pool, for declined bodies, for wasted offers ([budgets.md](budgets.md)). An attacker only had to find
the next thing without one. At `75cfe4c` an outbound peer could make a home node move 1,000 GB a day each way, and was not dropped.

## The rule

We turned the list around. **A link pays for every byte**, and the short list is of what is free: a transaction that is new to the pool, a push, and a stem. A message that we add later is
paid for unless somebody argues otherwise. Work is counted in the same unit, at one byte for 16 pool entries read. [budgets.hpp](../src/relay/links/budgets.hpp) has the exceptions at a public node.

A home link earns 3 kB a second, and a sixteenth of what enters the pool. At 400 payments a second that is 0.9 GB a day each way, so the limit of 2 GB follows from the constants.
A peer whose budget is spent is not asked, or not answered. It is dropped only if it goes on sending.

## What we tried first, and why it changed

| first version | what broke it | now |
| --- | --- | --- |
| One credit for both directions | A peer that we were helping to catch up could no longer be heard. | One credit each way. |
| A new link starts afresh | A stranger redials. | An address keeps its debts. |
| Every peer judged alone | When our own ledger lags, all honest peers look wasteful at once. | If most outbound peers run low together, none is held back. |
| That exception, without a limit | One peer drained the honest pushers' budgets by racing them, and then poured in 940 GB a day under the exception. | It covers only up to twice what the median peer costs. |
| A byte for each entry read | Whole tallies after each block outran the budget once the pool held 150,000. No attacker was needed. | A byte for 16 entries, and a hinted tally waits while half the budget is used. |
| Declined launches are charged | A cheat gave two honest nodes different spends, and they hung up on each other. | They are free at a public node, if the sender has funds. |
| A home node's upload total grows with its pool | With a tiny pool, a node could not hand on its own backlog (swarm seed 3979). | The total has a floor. |

Three of those rows came from the independent attacks: [attack-outbound.md](attack-outbound.md), [attack-inbound.md](attack-inbound.md). The lesson is the same in each.
A budget is safe against the peer that pays it, and the danger is that **somebody else can spend it**.

## What it achieves

The worst of 300 random traitors costs a home node 1.8 GB a day: [traitors.md](traitors.md). With every inbound slot of a public node hostile, none of 90,000 payments was late, and wallets
were answered in 34 ms at p99 (`bench/hostile_inbound.py`).

## What is left

- While most budgets are low, one peer can cost over 2 GB a day. It needs a funded cheat to bring that about.
- A peer may overdraw by 1 MiB before it is dropped, since an honest peer's socket can hold that much. On a line of 1 Mbit/s that is eight seconds.
- 110 inbound links that all ask for whole tallies slow an honest catch-up of 100,000 entries to 40 s.

## Savings on a slow line

Nine of 25 late swarm seeds had a flooder and a home line of 1 Mbit/s. A link may waste 1.5 MB before it is dropped, which is twelve seconds of that line.

| idea | why not, or what came of it |
| --- | --- |
| A smaller overdraft | A cheat can make an honest peer push that much of what we decline. |
| Stop reading a peer whose budget is spent | At 3 kB a second it would soon be dropped as silent, which is the same thing. |
| Drop the worst waster while answers queue for 0.2 s | Cured four seeds. Links that open during a flood never show a short round trip, so no queue was seen. |
| **The same, judged by the whole round trip** | Cured six. In the other three, over a tenth of the public nodes flood (121399; `--shops` 221304 and 222414). |

Public nodes don't use the rule, since a newcomer's requests would look like waste.
