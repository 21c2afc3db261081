# A shop shipped beside a rival that had stopped at its peers

**Found by.** The developers admitted two cases by `3fb37f5`: slow clocks, and the last 10 s. The review of `3fb37f5` found the others.

## How it showed

`covered_for_ms` passed 10,000, though most honest nodes had held a rival for 10 s. Any one of these was enough:

- The shop's peers got a block a moment early, so the rival was unaffordable there.
- Their clocks were a little fast, so it was in its last 10 s. Or they were slow, so it was dated too far ahead.
- Their pools were full.
- The rival was set aside, and was to an earlier spend that only the shop had been given.

`swarm --shops` showed it in seeds 706440, 7201038 and 7201817.

## Cause

News of a rival travelled only as a pool entry. Every rule of admission has an edge at which honest nodes differ, and a cheat can aim at it.
The shop's node took its peers' silence for a yes. A cap at 9,999 ms stopped one such trick, but protected no shorter wait.

## Fix

The count runs only while most outbound peers *vouch* for the payment. vouchers.hpp has the rule, and the protocol has the two new messages. The cap is gone.

| option | why not |
| --- | --- |
| Move the edges | It had failed twice. |
| Forward the rival as evidence | It is invalid at the forwarder, which the third promise forbids. |
| Ask peers about each sale | That tells them which payments are the shop's. |
| Have peers name every payment that they cover | Four bytes from each of eight peers is a tenth more traffic. |
| **Peers report what they doubt, and tallies show what they hold** | Chosen. Honest traffic causes next to no doubts, and the tallies are there anyway. |

One link would only move the problem to the peers' peers. So a node passes on what most of its outbound peers doubt, [however far](mixed-reasons.md). It also doubts what most of them lack.

A tally takes up to 3 s to show a payment. The count stays at 0 until then, and [begins from there](count-that-reached-back.md).

**Costs.** On watching.toml an honest payment is covered in 0.57 s at p99, as before. It reaches 10,000 ms about 2 s later than before. Overhead is unchanged there.
A doubt takes 25 bytes on each link, and so does its withdrawal. A peer without the new feature bit vouches for nothing.
A shop waits for blocks while most of its peers are full or behind, even for sales that have no rival.

**What is left.** A cheat who holds a sale up beyond the shop's peers can get a count of about 3 s before their tallies show that.
`covered` itself is as before. Decoys at a node with a slow clock have [their own cure](decoys-at-a-slow-node.md).

## Test

vouching_test.cpp plays each edge at one, two and three links from the shop, and has peers lie both ways.
The simulator now reads the same count as the API, which makes runs with a chain up to three times slower, and the judge [checks](../../lab/judge/shops/honest_sales.hpp) that honest sales get their yes.
`swarm --shops --edges` draws clocks and blocks that differ by seconds. It also draws pools that fill up, and cheats with new accounts.
