# Traitors, and adversaries for the new fluff

Four rounds of attack had all come from strangers who dial in. A peer that the node has dialled is trusted more, and was hardly tested.
The new wire also disarmed the old adversaries: spies listened only where their own relay had subscribed, and no node took the censor's offers.

## One vocabulary for all of them

A peer gives a node five services: pushes, offers, answers, tallies and pages. [`Sabotage`](../lab/adversary/search/sabotage.hpp) says for each
whether it is true, thinned, empty or false, and how late. The withholder and the delaying spy are fixed choices. A traitor draws one for
each victim, and also runs [the searching peer](searching-peer.md)'s rules. An honest relay behind it keeps the link in order.

- **The withholder** ends its answers empty after 180 ms, or just before they are overdue, or never. Each harms something else, so each link draws one.
- **The delaying spy** pushes three bodies in five, 600 ms late, which keeps its share. The delay grows slowly, since a sudden one would show as a
  gap. On three links in four it offers only old ids, because a true offer makes a sender patient.
- **An echo** is pushed, offered, named unasked, counted into a tally, listed and served.
- **The censor and the flooder** use unasked inventories, which a public node takes from anyone.

Spies do not poll with tallies. That could hear of a payment up to 25 ms before the offer does.

## What one outbound peer can do

[betrayal.hpp](../fuzz/betrayal.hpp) gives a home node and a public node one traitor among eight peers, and compares each with a twin that has none.

```sh
ninja -C build betrayal_report && build/fuzz/betrayal_report 1001 1300   # about a second each
build/fuzz/betrayal_report 179 179 600                                   # one program for 600 s
```

| 300 random programs, 20 s at 400 a second | median | worst | limit |
| --- | --- | --- | --- |
| added to a payment's way in | 0.17 s | 0.98 s | 1.5 s |
| time not ready | 0 | 0 | 0 |
| spent at home, beyond the burst | 0 | 1.8 GB a day | 2 GB a day |

The home node never dropped 273 of them. The last row is from a stricter count than today's, which did not lend one direction's burst to the other.
Short runs are mostly burst. Over 600 s, program 7 drew 1.6 GB a day, and so did program 179, which sends false tallies and repeats one request.
On a slightly earlier relay, **program 179 drew 2.5 GB a day**. We did not trace which change cured that.

## Planted bugs

| bug | found by | limit that breaks |
| --- | --- | --- |
| `wait-for-every-round` | a traitor, random program 11 | not ready for 11 s |
| `unbudgeted-upload` | a traitor, random program 8 | 16 GB a day |
| `renew-claims` | a stranger, random program 527 | pool look-ups |

We expected a traitor to find `renew-claims` as a delay. The worst of 400 programs added 1.46 s, which is just inside the limit.
A fourth bug, which did not charge for tallies, was not found in 3,000 programs, and is not kept.

## A second attack on real processes

This one went for strain, send proxies, the compact encoding, signature workers and digests. The attacker was a script, as one outbound peer of eight or as a seed behind a SOCKS proxy.
Each figure is from one run on loopback. Each fix has a test that fails without it.

| attack | before | after |
| --- | --- | --- |
| 1. At 2,000 tx/s, while one honest peer is 200 ms late, it answers late too. That strains a home node. It leaves a payment out of its pushes, offers it, and sits on the request. | It added 3.1 s. | 1.3 s |
| 2. As a seed or a recipient, it answers a visit with endless messages of an unknown type. That would also let it load a sender's line, and watch from a direct link who slows down. | 4.5 GB in 9 s, and 5 s of the node's CPU | The visit ends after 12 KiB. |
| 3. It hangs up in the middle of a large frame, and waits to be dialled again. | 6 GB a day, as a `--connect` peer | The frame is charged, so the peer is soon dropped. |

In 1, the allowance for queues counted twice: in the wait for the pusher, and again in the wait for the same peer's answer. Under strain there is now no second wait.
Dropping it at all times was tried first. It caused a false gap on a saturated line, where honest pushers offer too. The first wait alone still added 1.5 s, so the allowance went from 1.2 s to 1 s.
`bench/lossy_links.py` showed no harm from either change, on a busy machine with Reno and 1,800 payments of 560 bytes a second:

| | p99 to the last node, s | bytes for a payment at home |
| --- | --- | --- |
| before | 2.25 | 603 |
| no second wait | 3.29, 2.48 | 620, 614 |
| and 1 s for queues | 1.86, 2.62, 2.37 | 604, 612, 607 |

The test for 3 also showed that a peer escaped its ban if it hung up right after its offence. The node now acts on the offence first.

The random traitors missed 1, since they run at 400 a second. Programs 1001 to 1300 added 0.94 s at worst, and drew 1.1 GB a day.

[The source probe](source-probe.md) had been passing for no reason. It could not parse the new digests, so it hung up on every link. It now fails if that happens. Repaired, it named none of 285 senders.

Found by reading, and left:

- A peer can probably strain a node alone in a spike, by spending its budget on a short flood that makes the other peers late. It gains no more than in 1.
- One peer can use up the early hint of every 5 s. Honest peers then get theirs when their rounds end.

## Wrong guesses

- The first count of bytes included the home node's own stems, whenever the traitor was its first hop.
- The old limit on entries read assumed a budget that the test could scale down. It now adds the real budget of each hostile link.
- The `relay` and `chain` fuzz targets failed under the textbook's fluff, which compares pools only as a link opens. They now open a new link before judging it.
