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

## Wrong guesses

- The first count of bytes included the home node's own stems, whenever the traitor was its first hop.
- The old limit on entries read assumed a budget that the test could scale down. It now adds the real budget of each hostile link.
- The `relay` and `chain` fuzz targets failed under the textbook's fluff, which compares pools only as a link opens. They now open a new link before judging it.
