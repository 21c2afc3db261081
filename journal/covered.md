# No silent rival

## The problem

A shop wants to know whether its payment can still be confirmed. The payment is *covered* at a node if the pool holds exactly one spend of each of its payer's
nonces up to it, and together they fit the balance and the cap. The promise is that two payments which can't both be confirmed don't both stay covered.

A pool takes what comes first, up to the payer's limits. So a payer could fill the pools between two shops with other nonces, and neither shop would hear of
the other's payment. The [overdraft](settlement.md#the-overdraft) and the [excess spends](conflicts.md) only moved that limit. They took about 500 lines and two
messages, and doubled the network's overhead under funded spam.

## The options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Always take a spend that extends the payer's gapless run, and a second spend of a nonce in that run | It keeps the promise, but depends on order. A home node gets a run in 32 slices from 8 peers, so it declines most of it and must fetch that again as each gap closes. Strangers and forgeries can then interfere with every step. |
| The same, with a waiting room for bodies that came early | 100,000 other nonces flush the room, so the second fetch is still needed. |
| Take any nonce in a fixed window above the account's next | Independent of order, and it needs no state. But the window must be 3,216 nonces wide, and a payer could fill all of it with the largest payments, in any order. |
| **Take any nonce that is within reach** | Chosen. |

A nonce is *within reach* if the lower nonces leave room for the smallest payment, where a missing nonce counts as the smallest payment too. This is the fixed
window, shortened by what the pool already knows. Beyond reach, the pool takes spends while the payer's total stays within its limits, which is what an honest
payer that skips nonces needs. [pending_spends.hpp](../src/chain/pending_spends.hpp) has the rule.

Reach only shrinks between blocks. So a spend that is declined stays declined until a block or an expiry, and those are when the node already asks again.
Nothing is declined for a gap, and no code waits for one to close. One number per payer tracks reach, and another tracks cover.

## Why it keeps the promise

Assume that the nodes have the same blocks, and that a payment stays covered at node A. Call the spends that lead up to it the run. The claim is that every
connected node comes to hold exactly the run's spend of each of those nonces. A payment that is covered elsewhere then lies on the same run, or continues it, so
both can be confirmed.

Take the nonces in order, and suppose that all nodes agree below nonce *n*. Then *n* is within reach everywhere. Let B hold just the run's spend of *n*, as A does,
and let C be its neighbour. If C held another spend of *n*, B would take it as the second, since reach ignores what the spend itself costs. The same would then
happen from B towards A, and A's payment would not be covered. So C holds no other spend of *n*, and takes the run's.

The run spreads in one flood, and the lowest differing spend comes back in another. The awkward cases:

- **The rival does not fit at the other node.** It is taken anyway. Only a spend that exceeds the whole balance is refused, and no pool holds that open.
- **Third spends.** A node with two other spends declines the run's, but its own two travel, and either one ends the cover.
- **A run that is longer than the cap.** Its tail is not covered, so nothing is promised until a block moves the account on. The tail is then asked for again.
- **Decoys that expire.** An expiry counts like a block. A declined third spend is remembered like any other, and losing it starts a catch-up.
- **Forgeries.** They never enter a pool, so they don't shorten reach. After a block they can delay a real spend by the 2 s until the second look.
- **Setting aside** uses the same rule, so it never hides a spend within reach: [setting-aside.md](setting-aside.md).

A node whose clock is behind can hold decoys that its neighbours reject as expired. So [the rule looks past those](bugs/decoys-at-a-slow-node.md).

[covered_test.cpp](../tests/relay/covered_test.cpp) has a test for each case, and a random one on seven relays. That one checks `covered` against the definition
after every step, and in the end that all nodes agree. It runs 40 seeds, and passed 4,000 once. Without reach, it and five of the fixed cases fail.

## Measured

In the simulator, on 100 public and 600 home nodes, seed 1. No promise was broken.

| scenario | what | p50 / p99 / max, seconds |
| --- | --- | --- |
| bursts.toml | covered at a shop, for bursts of 20 through two nodes | 1.24 / 1.71 / 1.97 |
| double-spend.toml | covered at a shop | 0.73 / 1.64 / 3.49 |
| double-spend.toml | a node knows of the double spend | 0.90 / 1.66 / 1.98 |

Funded spam, on 30 public and 110 home nodes, as the mean of seeds 11 to 13. "Before" is the parent of `dc9dbea`, which added `Excess`.

| spam | network overhead, before → now | home overhead | spam delivered to a node | MB sent for each node |
| --- | --- | --- | --- | --- |
| small | 71% → 62% | 174% → 156% | 7,300 → 9,400 | 7.2 → 7.4 |
| large | 58% → 36% | 172% → 129% | 1,200 → 2,100 | 6.7 → 7.1 |
| conflicts | 71% → 65% | 178% → 167% | 4,000 → 4,400 | 7.3 → 7.2 |

Overhead is lower than before, but more spam is delivered, so the total is up to 5% higher. A pool may now hold a payer's cap of far nonces and also the nonces within reach. A rule that keeps
the promise, serves nonces after a gap and evicts nothing must allow twice the cap. The stand-in chain confirms the extra spam, so its payer pays for it. Megabytes are estimated from the
deliveries and the overhead.

The first version had 73% network overhead on spam-small (seed 11). Counting the causes of catch-ups showed that most followed a declined spend whose bringer had
left, or would not answer. A declined spend now also remembers a second peer that has it, which brought the figure to 65%.

The worst that one payer can make a pool hold rose from 3.8 MB to 7.1 MB, and from 7 to 14.6 bytes for each coin. It takes pairs of the largest payments, in
falling order.

## Wrong guesses

- That a spend within reach should also have to fit by itself. A rival that does not fit would then be declined while its nonce is empty, and wanted once the
  nonce is filled. That brings back the dependence on order.
- That a confirmed spend could be forgotten at once. A large block comes in pieces, its accounts last, and every later payment would have lost its cover in between.

## A rival in its last instant

`swarm --shops --seed 222119` found an unpaid sale. A rival reached most of the shop's side 0.2 s before it expired. Nobody serves an expired transaction, so the shop's node never heard of it.

| cure | result |
| --- | --- |
| Throw each minute's entries away 10 s late, so that they are still served | The seed passed, but seven tests rightly failed. A payer's funds came back 10 s late, and so did whatever an expiry reopens. |
| **Take nothing in its last 10 s.** It is still heard as a rival. | The seed passed, and nothing else changed. |

With the second, whatever most pools hold is served for ten seconds more, which is the shop's wait. A wallet's payment has five minutes at least, so the rule meets only cheats and very late catch-ups.
