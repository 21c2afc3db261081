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

A folder of the last release draws two new hops. Keeping its first hop would spare old keys one more draw. But spies knew that link, and known links named 40% on combined-spies, where hidden ones named 17%.

## Steering

A hop needs only to finish a handshake, and honest nodes admit every quiet link. So full slots steer nobody.
A flood can push a handshake out. A candidate that hangs up gets eight tries, and worse ones wait for it. It can't get more, since any web server hangs up too, and a liar can name those.

A used hop is given up after an hour's absence, counted only while the node has peers. One is replaced each week at most. Both counts are on disk.
The week is by the wall clock, or a laptop that runs an hour a day would wait for half a year.

## Admitting

A second table of slots can be probed like the first: a spy fills it, and sees a place come free when a sender restarts. Two rules end that.
A place outlasts its link by a day, so a restart changes no count. And the table has no fixed size: at a secret limit between 192 and 256 it evicts down to a secret level between 128 and 192.

The first version called the slots' `choose_eviction` for each place that had to go. That is quadratic in the table, which grows with `--max-inbound`. Two sorts do the same job.
