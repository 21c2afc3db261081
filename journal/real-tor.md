# Real Tor

The sender's rules are pure, and the simulator tests them. This entry is about the rest: the public node that is visited, the node's shell, and the test against Tor itself.

## Visitors share an address

A public node decided three things by address, and each let one bad user of a Tor exit lock out the others.

| rule | what one attacker could do | now |
| --- | --- | --- |
| Misbehaviour bans the machine for ten minutes | Send one bad message through each exit | A ban refuses slots, and no visits. A link that was never admitted causes none. |
| A machine gets 15 pending links | Open 15 while a visitor's round trip lasts | No limit for a machine. Of 256 in all, the machine that has most loses its oldest. |
| A full table of handshakes closes one of the newcomer's own host | Fill it from anywhere. Each of an exit's visitors then closed the one before | The same rule as for pending links. |

What is left is a flood through the visitor's own exit, of 256 connections within a round trip. Nothing tells those from the visitor until it speaks.

**The budget.** A rate for all visitors together was the obvious one, and was not built: whoever spends it locks out the rest. The first version held visitors' stems under an embargo,
with one link's share of memory, and launched them at once beyond that. It passed its tests, and was dropped before it was committed, because senders ask for no further hops anyway.
Now every visitor's payment is launched at once, and nothing is held that could be used up. What a visit can spend is the thread's time, and newcomers already had a measured share of that.

## A restart without the option

The outbox may then hold payments that were promised never to leave directly.

| choice | why, or why not |
| --- | --- |
| Send them | Breaks the promise for a forgotten flag. |
| Start, and hold them until they expire | The next payment of the same key goes out directly, and so does a wallet's retry. Nobody would notice. |
| **Refuse to start** | Chosen. It lasts an hour at most, and only while a payment is still to be seen. |

The mark is a record in the outbox, not a file beside it. So it is on disk before any payment that it covers, with no sync of its own. Payments that are in the pool but not yet retired
are retired at such a start, or the relay would stem them again.

## What a capture can prove

Links are encrypted, so searching a capture for a payment finds nothing, whatever the node does. Sizes prove little too, since a node may rightly serve a payment once it has come back.

So the test preloads a library that logs each link's keys, and opens every frame that the sender's machine sent. A payment has leaked if it went out on a direct link as a stem, or
before a direct link had brought it in. Every other packet from that machine must be TCP to a Tor relay, so a DNS query fails the test as well. A node without a proxy is the control:
the same check catches all ten of its payments.

The same keys open the connections to Tor's SOCKS port, and Tor's control port says which circuit carried each. Together they show which keys were on which circuit.

All of it runs in a network namespace in which every address is local. Nothing can leave, and an attempt still shows in the capture. Relays have addresses in 198.18.0.0/15, since Tor does not
bind its own address when it dials 127.0.0.0/8.

## Figures

`pytest -s tests/process/test_tor.py` prints these. The network has three authorities, three exits and seven other nodes. Each of a circuit's three links is delayed, by `LARKSPUR_TOR_HOP_MS`
each way. The times are from the submission until every pool has the payment, as the median of five payments with a new key each.

| a round trip through Tor | no proxy | `--send-proxy` | `--proxy` |
| --- | --- | --- | --- |
| 0.3 s, the test's default; range of ten runs | 0.03 to 0.06 s | 0.50 to 0.75 s | 0.19 to 0.23 s |
| 1.2 s; one run | 0.03 s | 1.86 s | 0.65 s |

So `--send-proxy` adds one and a half round trips, and `--proxy`, whose links are up already, adds half of one. The slower runs came after a new node began to ask its seed by five circuits, which probably uses up Tor's spare ones. The real network also has
queues and failing circuits, which this one lacks.

At first a visit waited for the end of its handshake, and took 0.80 s. With no delay on the links that had not shown: 0.12 s. It now speaks as soon as it has the node's greeting.

One key that paid 250 times in 5 s used 4 to 8 circuits. Tor began 27 to 49 in that time, with its spares and those for asking the seed.

Three faults were planted by hand, and the test caught each.

| fault | what failed |
| --- | --- |
| The relay is given the outbox after a restart | The capture showed the three payments on a direct link. |
| Every visit has the same credentials | Nine keys were on one circuit. |
| Every visit has new credentials | The busy key used 43 circuits. |

In `test_visits.py`, one node took about 3,000 bad connections a second, from the visitors' own address and another. A slow visitor's payment still reached a peer within 0.07 s of its arrival.

**A surprise.** `--proxy` with a seed known only by name never found a peer on the private network. Such a seed may be anywhere, so it is not believed about private addresses. That is as designed, and
hardening.md now says so.
