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

All of a sender's waits now end at [one deadline](bugs/senders-deadline.md).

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

## Keeping the timers in order

The last relay should give up first, then the one before it, and the sender last. [Logs of the active spies' runs](outward-stems.md#what-gave-senders-away) showed four ways in which that failed.

| what happened | the rule now |
| --- | --- |
| A spy answered slowly, which stretched the wait of the relay before it. The sender then gave up first. | Only the last relay counts its round trip to the next hop, and for 250 ms at most. A public sender waits a whole round trip longer than its first hop. |
| A first hop with a near next hop and a far launcher gave up too soon, and showed itself. | The same fixed wait. |
| On a detour the launch is far away, and comes back by the fluff. Relays near the sender launched needlessly. | They wait 0.5 s more. The sender is as patient with a stand-in as with a proven hop. |
| At home, spies among the pushers made a true payment late. The sender blamed one hop after another. | A node that must request much of what it gets counts that as one sign that its payment is out. |

Making every home sender wait longer would have missed the targets for black holes. But black holes don't withhold, so the last rule is free there. It costs hostile.toml 0.2 s at p99 (2.06 to 2.24 s, on 3,500 nodes).
Under the active spies, p99 went from 2.3 to 2.8 s.

## Senders that echoes fool

The slowest payments on dropping-spies.toml all come from home nodes with several hostile peers, two of which bear false witness. The payment is then safe in the pool, but it takes a tally and a repair up to 4 s to get it out.
After a swallowed first attempt that is too late for the target of 4.8 s. So a second attempt needs three witnesses, if it is early enough for a tally to bring the third. Without that condition, senders on a slow network launched needlessly, and 1.2 points more were named. [That rule has since gone](quiet-stems.md#what-went).
On seeds 9001 to 9005 the slowest payments now take 4.50, 4.41, 4.35, **5.26** and 4.80 s, where two were over.
**The one that is left** is from a node with six hostile peers of eight. We found no rule for it that would not make many honest senders show themselves.

We also tried to take a node's wait for its first hop after an outage out of its last attempt's time. That did not mend swarm seed 124328, for which it was meant, and was not kept.

## Each rule has a test

We switched off 85 conditions of the stem and of the outage rule, one at a time. No unit test noticed 14 of them. Thirteen now have a test. The other launched a stem only once for all of its copies, which the feed sees to anyway, and it is deleted.

## The aim of 1.5 s

The default misses it. With 5% black holes, one payment in 400 meets two in a row. Each costs a timer of about 0.75 s, and the fluff itself takes 0.6 s. The timers can't be shorter than the fluff's return without naming senders.
A sender that launches after one failed stem, in place of trying a second (`protocol.restems=0`), does reach it on 4,200 nodes. The slowest payment takes 1.43 s in place of 1.99 s. But spies then name 16.0% in place of 12.1%,
and 19.2% of public senders (black-holes.toml, seed 32). We kept the privacy.
Sending every stem by two first hops at once might reach the aim too, and would double the floor to 19%. We did not build that.
