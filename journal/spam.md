# Spam, and one payer's share

## The problem

Spam at 30,000 a second must neither delay honest payments past 10 s nor get them refused. What is unfunded or underpaid is easy: it fails a lookup. The hard case is one
*funded* payer that gives different payments to every node at once. Each node acknowledges its own before it hears of the others, each pool fills with a different
set, and then every link carries what the far end will refuse. An offer names only a short id, so a node can't tell before it has the body.

## The cap

A payer may have so many unsettled bytes. A larger cap serves a busy honest payer, and gives a cheat more to diverge with. spam-large.toml in the simulator, 420 nodes,
seed 11, `--set protocol.payer_cap=N`, at `fe92223`:

| cap | an honest payer's limit, with blocks every 10 s | honest payments, seconds to 99%: p50 / p99 / max | home overhead |
| --- | --- | --- | --- |
| 128 KiB | 44 a second | 0.91 / 2.05 / 3.48 | 153% |
| **512 KiB** | 175 | 0.91 / 2.13 / 3.15 | 172% |
| 2 MiB | 700 | 0.99 / 2.72 / 3.47 | 232% |
| 8 MiB | 2,800 | 1.23 / 5.85 / 6.50 | 186% |

The overhead counts what was delivered as payload, spam too, which is why it falls again. 512 KiB was chosen before these runs, by arithmetic: with large second spends
one payer can hold 3.7 MiB, just under what a link may bring at once. They show that 2 MiB would do against one payer. Several at once were not measured.

**A wrong guess.** On paper, divergence at 1 MiB would cost a home link five seconds, and a message was sketched by which a peer withholds a full payer's bodies.
The measured cost at 2 MiB is 0.6 s at p99, so it was never built.

## Slowing a peer without blaming it

A peer that sends what we decline may be a spammer, or may be ahead of us on the chain. So it is not banned; it is asked for less. The first plan counted every declined byte, which would
have let one cheat throttle every honest link, since honest peers rightly hold its spends. What an honest pool could hold of a funded payer is therefore free.

## The same node as the spammer

A flood through a home node's wallet fills its upload, and the node then refuses wallets. While one payer has over half of the bytes on their way, only that payer is refused.

## The least fee

The promise forbids any refusal below half full, so the fee can rise only between there and three quarters (of the default pool), where wallets are refused outright. It doubles eight times over
that stretch. It binds wallets alone, so an attacker's own nodes pay just the chain's least fee: it rations the room among honest users, and is no defence.

## What remains

Spam costs a home node 130 to 250% in overhead while it lasts ([results.md](results.md)). And pools can be filled cheaply by a payer that moves its balance on:
[attack.md](attack.md#what-it-costs-to-fill-a-pool). [Setting aside](setting-aside.md) has since ended that.
