# Tallies: every peer a witness, at a few bits a payment

*The arithmetic still holds. Who asks for a tally, and what it covers, changed in [one-fluff.md](one-fluff.md).*

## The problem

A home node that has each slice pushed by one peer needs to learn what that peer left out. The published answer is
witnesses: one or two other peers send the slice's short ids. Arithmetic showed two holes before any code ran.

- With 10% withholders, a slice's pusher and its one witness both withhold at one node in a hundred.
- The other direction is worse. A black hole swallows a stem, and hostile peers echo it to the sender as fluff. The sender
  must find out that its *honest* peers lack it. It can't ask, since asking for one transaction names it as the sender. And if
  it goes by its three feeders, all three are hostile for about 5 payments in 10,000: six lost in every run of
  dropping-spies.toml.

So a node needs evidence from all eight peers about every payment, in both directions, for under 15 bytes a payment in all.

## Options

| | bytes a payment | why not |
| --- | --- | --- |
| short ids from all 8 | 32 | measured: 33% overhead with its frames |
| 2 witnesses | 8 | measured: 4.6%, and the holes above |
| a Bloom filter from each peer, checked only by a sender | 4 to 6 | estimated: false positives still lose a payment in one run of five, or cost the whole budget |
| echo a random sample upstream, and always one's own | 1 | over a few payments, whoever always shows a key's payments is its sender |
| treat an echo that comes too soon as false | 0 | beats the scenario's adversary, and none that waits |
| a catch-up with each peer in turn | 10, for one every 4 s | what is in flight spoils a bucket of 16 ids each |
| set reconciliation | | built: [reconciliation.md](reconciliation.md) |

A plain digest fails for one reason: two pools never agree at any instant, since some 100 payments are in flight. But the
receiver *has* those payments a moment later. It only doesn't know which of them the sender had yet. With XOR digests that is
a linear system, and 64 bits solve for up to 48 unknowns with 16 to spare as a check. So a tally costs under 3 bits for each
payment *in doubt*, and nothing for the rest. The solution also says exactly what the peer holds, which gives the other
direction for free.

## Measured

14,000 nodes, seed 1, 10 s of load, at `4e2eb75`; the command is in [reconciliation.md](reconciliation.md).

| | normal: p99, home overhead | hostile: p99, home overhead |
| --- | --- | --- |
| **tallies from all 8** | 1.65 s, **2.6%** | **4.65 s**, 4.1% |
| 1 witness | 1.65 s, 3.2% | never: 119 payments late, 4.0% |
| 2 witnesses | 1.64 s, 4.6% | 5.66 s, 5.1% |

Witnesses were removed in `b51f5ad`, and their mask in `Subscribe` in `e576725`.

Tallies are 0.8 points of that overhead, or 2.4 bits a payment from each peer. They stand in for keep-alives too.

## What they cost elsewhere

- Solving was 11% of the simulator's first profile, and is under 2% of a real node's, where signatures rule.
- They assume that honest peers are within 0.8 s of each other. At 400 ms on every link that fails often, buckets get itemized,
  and home overhead was 27%. Nothing is lost.
- A node that has fallen far behind takes everything for its own news. That cost payments until it was fixed
  ([bugs/first-bugs.md](bugs/first-bugs.md), "buried its own upload").
- Repair takes about 1.4 s, against about 1 s for a witness. A timer on a pusher's silence was designed and not built: it would
  have won half a second, and only until the first demotion.

The salt is drawn after the payments were made, so nothing can be ground against it. Sharing one unsalted basis between all
peers would have been eight times less work, and was dropped because 2¹⁶ signatures would then hide a chosen payment.
