# Finding quiet links without showing them

## The problem

A node sends its own payments over two *quiet links*, to its *hops*. That helps only while spies can't tell where those links go, and can't choose it either.
Our discovery would have failed at both. [Probes of free slots and withdrawn addresses](hidden-first-hops.md#todays-discovery-would-give-the-links-away) found 10 of 12 and 51 of 53 such links.
A node that moves on when it is refused ends with spies, who are never full. And a spy that knocks out one hop a day names 58% of senders in a week.

## Hiding: the rest of discovery never hears of a quiet link

We could have blurred each signal, such as by withdrawing an address after a random wait. Each blur can be averaged away, and the next signal needs another.
So `QuietHops` reads the answers that discovery gets anyway, and writes nothing back. It has its own key, chance, tickets and file.
A test runs two nodes from one seed, and keeps cutting and flooding one's quiet links. Their other dials, their books and their answers stay the same, down to the order of the addresses.

One thing follows that looks wrong. A hop is no peer when it is drawn, but may become one later. A node that avoided its hops would show them in every outage, as the two nodes that it never asks.

## The draw

| option | why not |
| --- | --- |
| The two best ranks of the address book, and peers after those | A public node gives out its best ranks. When a hop leaves, its best peer moves up, and spies see that link close. |
| Any address of the book, at random | Each source has an equal part of the book. A tenth of the sources name only spies, so 19% of hops would be spies, and not 10%. |
| **The best ranks under a second key, of all that was ever named** | Chosen. Naming an address more often gains nothing. |

Those shares are worked out, not measured. A young network has few addresses to choose from, so a better rank displaces a hop until a payment has gone there.
The draw waits until the first peers have answered, for a second at most, since a spy answers quickest.

Among poisoners, two nodes of 294 still lacked a hop after 10 s. They tried two addresses a second, and false ones came faster. So the draw makes one more dial at once for every three that hang, unless a candidate has hung up. All 294 then had both.

A folder of the last release draws two new hops. Keeping its first hop would spare old keys one more draw. But spies knew that link, and known links named 40% on combined-spies, where hidden ones named 17%.

## Steering

A hop needs only to finish a handshake, and honest nodes admit every quiet link. So full slots steer nobody.
A flood can push a handshake out. A candidate that hangs up gets eight tries, and worse ones wait for it. It can't get more, since any web server hangs up too, and a liar can name those.

A used hop is given up after an hour's absence, counted only while the node has peers. One is replaced each week at most. Both counts are on disk.
The week is by the wall clock, or a laptop that runs an hour a day would wait for half a year.

At first the key never changed. But a rank belongs to a network group, and a hop has the best. So a spy that knocked one out could name an address in its group, and be sure to follow it.
A used hop is now never replaced from its own group, and its replacement brings a new key.

## Admitting

A second table of slots can be probed like the first: a spy fills it, and sees a place come free when a sender restarts. Two rules end that.
A place outlasts its link by a day, so a restart changes no count. And the table has no fixed size: at a secret limit between 192 and 256 it evicts down to a secret level between 128 and 192.
At first the limit was drawn only after an eviction. With about 4,000 connections a spy could then wait for a draw of 256, and stay just under it for good. So the limit also changes every 2 s.

The first version called the slots' `choose_eviction` for each place that had to go. That is quadratic in the table, which grows with `--max-inbound`. Two sorts did the same job, until [sharing by group turned out to leak](quiet-places.md).

## What spies find

These are the probes of `tests/sim/probes_test.cpp`, on one seed. Spies are told the exact number of places.

| probe | ordinary links found | quiet links found | wrong guesses at those |
| --- | --- | --- | --- |
| free slots | 10 of 12 | 0 of 12 | 2 |
| withdrawn addresses | 51 of 53 | 1 of 30 | 29 |

A blind guess is right one time in 30 there. These runs have discovery and probes, at small sizes and on one seed each.

| scenario | public and home nodes | senders | first hop a spy | named |
| --- | --- | --- | --- | --- |
| poisoning-spies | 100 and 600 | 494 | 10.1% | 13.6% |
| active-home | 300 and 900 | 694 | 9.5% | 12.4% |
| active-public | 300 and 900 | about 260 | 11.2% | 11.3% |

## What is left

- **Full handshake tables show every arrival.** A spy that holds 256 handshakes open at a node loses one whenever anybody dials it. With that at every public node, a few restarts of a sender would show its hops.
  It takes about 50 connections a second for each node. A secret limit would cost it only about five times that, since the table has little room to vary. No spy in the lab does this.
- **A long flood steers a new node.** If nearly all handshakes with honest nodes fail while it draws, and it pays meanwhile, its hops are spies. So are its peers.
- **A hop of the last release** gives a quiet link a slot, so the probe of free slots still works there. Shunning such hops would favour spies, who upgrade first.
- **A liar makes a tiny network look large.** Its nodes then draw hops among the few that are no peers, and spies can guess those. They also refuse wallets while those hops are away.
  At first every false answer made the relay wait for hops that never came. Now only the first draw after a start does.
- **The limit does not stop the sender.** With both hops gone it sends by [reserves](reserve-hop.md), and those can be knocked out in turn.
