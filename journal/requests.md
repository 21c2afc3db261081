# Requests: whom to ask for a missing transaction

*The fetcher has since been rewritten: [one-fluff.md](one-fluff.md).*

## The problem

An audit with a client of its own broke two promises at `5504196`, from one address and with no coins.

- **Censorship.** The stranger offered an id, hung up before the request timed out, and offered it again on a new link. The node asked
  one peer at a time, and looked at honest peers' offers only on a 100 ms sweep. The stranger always got there first. After 30 s, payments
  were in 52 to 92 of 160 pools.
- **A stalled node.** Offers were kept under the link that made them, and each sweep looked through all of them. 29 MB of offers, sent once,
  kept the thread at 100% for as long as the links stayed open.

Both have one cause: the state of a request belonged to a link, and was found by scanning links.

## The design

There is now one record for each missing id, listing the peers that announced it ([fetcher.hpp](../src/relay/fluff/exchange/fetcher.hpp)).
Work is done when an id is offered, arrives or times out, and never in between.

The record need not outlive its announcers. Our first plan was to remember ids for a while after a stranger hung up, which would have let
strangers fill memory. But an id with nobody waiting has delayed nobody. As soon as an honest peer waits, the record stays, and so does its clock.

An offer's ids enter records only as the peer's window has room. Until then an id costs six bytes, and a record costs about 150.

## How long may a stranger hold others back?

Inbound links are free, so they share one turn for each id, whatever their number. The question is how long that turn holds back an *outbound* peer.
A short turn fetches some bodies twice from honest peers. A long one can be spent again at every hop.

`censor.toml` on 2,800 nodes and `normal.toml` on 1,400, seed 1, with `--set protocol.inbound_head_start=S`:

| head start | censor: p50 / p99 to 99% | normal: network overhead |
| --- | --- | --- |
| 0.01 s: in effect, one request to each kind of peer | 1.90 / 2.16 s | 10.9% |
| 0.1 s | 1.91 / 2.19 s | 9.1% |
| **0.2 s** | 1.95 / 2.24 s | 7.7% |
| 0.7 s: one full timeout | 2.22 / 2.51 s | 7.2% |
| `5504196`, or no censor (`spies.toml`) | 1.03 / 1.95 s | 7.2% |

0.2 s gives most of the gain for half a point of the network's bytes. Home nodes make no such requests, and their overhead did not move (3.37%).
The censor's median is still 0.9 s slower than without it. That is not censorship: it swallows the stems that are routed to its links, and they wait for an embargo timer.

## Options that we did not build

- **Ask a second peer after each failure**, as first proposed. With 110 hostile announcers ahead of one honest inbound peer, even doubling each time takes
  seven timeouts. Asking all inbound announcers together after one timeout takes one, and happens only when no outbound peer has the id.
- **Trust inbound links by their age or record.** A stranger can age a hundred links and spend them one at a time, so the bound would have been the same.
  We kept only the old rule that a peer waits after a timeout. It matters against withholders among outbound peers.

## What it cost

- A request that another peer has made needless is still followed until it is answered or times out. Otherwise a withholder would never be seen to
  fail, and would get its head start every time.
- The simulator uses about a tenth more CPU on `normal.toml` at 1,400 nodes: 22.6 and 24.0 s against 19.7 and 22.0 s, on a busy machine. Crossing an id off
  touches each announcer's offer, and those are cache misses. With a heap of timers in place of 50 ms slots it was 25.1 s.
- `hostile.toml`, `partition.toml` and `slow-links.toml` at 1,400 nodes had p99 of 4.77, 5.49 and 2.03 s, against 4.55, 5.52 and 2.03 s before (seed 1).

## What attackers found afterwards

- **Hanging up was quadratic.** 117 links offered the same ids and closed together. Each hang-up reviewed every id at once, and each review sorted all
  announcers. The node froze for 2 to 3.8 s. The searching peer and an independent attacker both found it. A hang-up now only schedules a review, so many share one, and an inbound
  peer gets a quarter of the announcements. The same attack stalls the node for 0.06 s.
