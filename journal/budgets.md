# Budgets: what repeating itself gets a peer

*These meters have been replaced by [one budget](one-budget.md).*

Queues were bounded from the start, so memory was safe. Work was not. Reading each handler with the question "what if this
comes again?" found six things that were free without end. Each got a test, which was run before the fix too
(`tests/relay/budgets_test.cpp`; a pool of 1,000, and 300 repeats unless it says otherwise):

| the peer repeats | before | now |
| --- | --- | --- |
| a request for all 1,000 | 90.1 MB sent, for 1.2 MB | under 6.4 MB, and dropped |
| a `Clarify` of them | 9.6 MB sent | under 0.7 MB |
| an offer of them, with a false checksum | 300,000 full ids read from the pool and sent | under 21,000, and dropped |
| one fresh stem | a signature check for each copy, until its embargo ran out | one check |
| keep-alives, or any empty message | never dropped | dropped beyond 800 a second |
| dialling, 2,000 times in 20 s, with a catch-up each way | 4,000,000 entries read | under 400,000 |

## Not a rate

The obvious budget is so many ids a second. But an honest peer that catches up asks as fast as its link allows, so any rate
that spares it is worth nothing against a hundred flooders. What an honest peer does not do is ask for more than there *is*. So
the allowance is counted in pool entries: four ids for each, since a request can lapse and be made again, and a page with
one collision in it is clarified whole. The four was reasoned, not tuned.

## Who may be dropped

The hard part is the attacker who stands behind an honest node and makes *it* overspend. Three limits were given up for that:

- **Stems that we already hold.** A relay passes on each link's copy, so that a replay tells a prober nothing. Anyone can
  therefore make an honest relay repeat itself. They cost a look-up and no link.
- **Expired transactions.** A peer with a wrong clock sends them at the network's full rate. They are refused before the signature.
- **`Subscribe` from an outbound peer.** Strangers that come and go change a public node's lag, and it tells all its home peers.

A limit on handshakes for each address was not tried: it would lock out a test network, or everyone behind one Tor exit.

## Fair reading was not fair

What is left is held in check only by reading links in rotation. A visit read 4 KiB, but at least one frame, and a frame may
be 64 KiB. In `PeerLinks.ReadAsManyBytesFromSmallMessagesAsFromLargeAndMoreFromAnOutboundPeer` a link with 4 kB frames got 14
through while one with 16 kB frames got 10. A link now pays for a large frame by missing visits. Outbound links get sixteen times
the share, so that eight of them weigh as much as 120 strangers.

## That honest runs did not change

The relay's budgets were compared with the commit before them. `small`, `normal`, `spike`, `partition`, `slow-links` and `hostile`,
each with `--set network.public=30 --set network.home=150`, gave the same result to the last digit, cost apart. Full size was not
compared, and could differ in the last digits: a stem that loops is no longer charged a second signature check. `larkspur-lab swarm
--seeds 1..1000` broke no promise.

## The siege

`LARKSPUR_SIEGE=full`, once, on 32 cores with a load average of 62 to 66 from other work. In about 30 s, 100 flooders made 10,720
links and sent 9.2 GB, and 5,000 idlers made 76,261 connections. 12,000 honest payments reached each of four pools in 0.34 s at the
median and 1.79 s at worst, counted from before their submission. No honest link was lost, and a newcomer got in and got everything. The
victim held at most 27 MiB of its own memory and used 70% of a core.

The node keeps 256 handshakes, so of the 2,500 idlers at the peer port most are closed at once and come back each second. A shorter
siege at 100 payments a second also passed *before* reading was made fair (2.02 s at worst), so the siege does not show that change;
only its own test does. The flooders send no valid payments in bulk, which no budget could tell from a spike.
