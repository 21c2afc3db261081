# Short timers that a spy can't use

## The problem

A black hole swallows a stem, and somebody must notice. At `75cfe4c` that took so long that the slowest payment needed 5.3 s with 5% black holes. But a sender that acts too soon shows itself.
A spy can provoke that by delaying the payment's *return*: it offers the payment first, sits on the request, and sees who sends again. That named 21 of 28 senders on real processes.

So speed and privacy are one question: **what may a sender conclude from silence?**

## The answer

Silence means something only if no single peer can cause it. The [new fluff](one-fluff.md) gives every slice two sources, and bounds what a withheld request can cost. On top of that, a sender waits for as long as its
evidence warrants:

| what it knows | it waits | why |
| --- | --- | --- |
| nothing | 0.6 s, and a crossing each way | The first hop may well be a black hole. |
| one peer has shown the payment | 0.75 s more | That may be an echo. If it is true, the next tally brings a second witness. |
| this first hop has delivered before | 2 s more | A delay is now likelier than a black hole, and within 2 s any one honest peer's tally brings the payment. |
| two peers have shown it, and the pool has it | it is back | |

So a busy key pays for a black hole once, and gives spies almost no second chances afterwards. Relays have timers too, and much shorter ones, since a relay that launches gives nothing away but a shorter stem.
Most swallowed stems are rescued there, and the sender never acts.

The 0.6 s is a fit. In the simulator, 99% of payments were back within 0.60 s, plus half the round trip to the first hop, plus half the usual round trip. All timers grow with the median of the peers' distances, and with the
median queue on their links. They use medians, so that a few peers can neither shorten nor stretch them.

## Echoes, without the quarantine

An echo is a black hole that hands the payment back to its sender alone, as if it were the fluff. The quarantine made every public node hold back half of all payments for a while, to hide who had fallen for one. It cost
every payment 0.1 s, and guarded only one of the ways into the pool.

It is deleted. A home node now takes no body that it did not ask for, and no sender believes fewer than two witnesses. A public sender can still be made to announce its own payment first. [results.md](results.md) has what that costs.

At first one witness earned the full 2 s. Dropping spies then always echoed, and each swallowed stem took that long:

| dropping-spies.toml | seconds to 99%: p99 / max |
| --- | --- |
| one witness earns 2 s | 3.91 / 5.83 |
| **one witness earns 0.75 s, and two earn 2 s** | 2.69 / 3.97 (4,200 nodes) |

## A relay's patience

A relay's short timer is a leak of its own. Spies delay the fluff's return to it, it launches, and a key then has two launchers, whose routes cross near the sender. We first gave a relay more patience with a *next hop* that had done well.
The probe on real processes used that at once: a spy earned the patience with other people's stems, and then swallowed one ([source-probe.md](source-probe.md)). Patience is now earned for one *key* on one route. A spy that earns it has already seen that key.

## The aim of 1.5 s

The default misses it. With 5% black holes, one payment in 400 meets two in a row. Each costs a timer of about 0.75 s, and the fluff itself takes 0.6 s. The timers can't be shorter than the fluff's return without naming senders.
A sender that launches after one failed stem, in place of trying a second (`protocol.restems=0`), does reach it on 4,200 nodes. The slowest payment takes 1.43 s in place of 1.99 s. But spies then name 16.0% in place of 12.1%,
and 19.2% of public senders (black-holes.toml, seed 32). We kept the privacy.
Sending every stem by two first hops at once might reach the aim too, and would double the floor to 19%. We did not build that.
