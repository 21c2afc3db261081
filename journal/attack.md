# Attack: what the estimators had missed

This attack was on the stem of `75cfe4c`, and that commit has all the code named here. Today's estimators learn from a rehearsal
instead, and an outsider needs only `--sightings` and `larkspur-lab score`.

The [estimators](estimators.md) were written beside the protocol, and could share its blind spots. So this attack began blind,
from docs/protocol.md and the exported sightings alone (`tools/attack`), and only then read the lab. It found two
things. Echoes were read badly, which the trained attack showed. And **payments that share a pinned route give each other
away**, which is worth up to two points of hit rate. Both are now in the simulator.

Every figure is a percentage from one run with `drain=12`. Full size is 14,000 nodes and half size 7,000. A full-size run has about
1,700 public senders, so their figures move by a point from run to run; estimators are compared on the same sightings.

## Blind: a trained estimator

A network with 24 hidden units looks at up to eight nodes that a payment touched early, and says whether each was the source, the
first hop or the hop after. The graph turns that into sources, and keys then compete for nodes. It was trained on half-size runs of the
first three scenarios with seeds 101 to 103. Each cell is **attack / built-in best** of that time.

| run | hit rate | home | public | precision | home | public | surest 5% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| spies, full size, seed 2 | 10.4 / 10.5 | 10.4 / 10.5 | 12.9 / 13.2 | 9.7 / 9.5 | 9.6 / 9.5 | 10.7 / 10.2 | 70 / 72 |
| black-holes, the same | 10.8 / 10.9 | 10.9 / 11.0 | 15.1 / 15.4 | 10.3 / 10.2 | 10.4 / 10.2 | 11.5 / 11.9 | 82 / 83 |
| dropping-spies, the same | 12.3 / 12.0 | 12.2 / 12.0 | 17.9 / 17.2 | **12.0 / 11.1** | **12.0 / 11.0** | **14.1 / 11.4** | 100 / 100 |
| repeat-senders, 3,500 nodes, seed 1 | 9.7 / 13.7 | 7.7 / 11.1 | 42.6 / 39.0 | 12.4 / 12.4 | 12.1 / 12.0 | 14.4 / 15.3 | 100 / 100 |

It unmasked 13.4% of repeat senders against 14.8%. Hit rates in that row are a lottery: one key sent 12% of the payments.

So it ties, without knowing latencies or settings, except under echoes. Its features are worth this much, in bits a payment lost when
it is trained without them (half size, seed 1; all together give 3.12 bits over a blind guess, and the groups stand in for each other):

| features | bits |
| --- | --- |
| the silence between the stem and the fluff | 0.087 |
| whose outbound peers speak first, which finds the launcher | 0.086 |
| public or home, and the count of inbound peers | 0.030 |
| how clear the fluff is, and whether spies drop | 0.023 |
| whether the fluff began before the first spy or beyond it | 0.016 |
| how many keys' stems the link carried | 0.014 |
| the order and times of the first reports | 0.011 |
| the gap between two stem sightings | 0.001 |

**Its one win.** A public node that takes a black hole's echo for the fluff passes it on *without* the pushes that start a real
launch. Of 88 public senders who were thus among the first heard, the attack matched 50 to their payment, and `matching-public` 26, even with echoes rehearsed.
No weights had to ship. `timing` now rehearses such fluffs too, and `bayes` and `embargo` suspect a launcher more when it did not push:

| dropping-spies, the sightings above | precision | home | public |
| --- | --- | --- | --- |
| before | 11.1 | 11.0 | 11.4 |
| echoes rehearsed | 11.4 | 11.3 | 12.0 |
| and launches without pushes marked | 11.9 | 11.7 | 13.5 |
| the trained attack | 12.0 | 12.0 | 14.1 |

## With the lab open: companions

Every estimator, the trained one too, worked out each payment's route alone. But pins are one to one, so two payments that surface
at the same place in an epoch came the same way. Say a spy hands payment A to node *u*, or *u*'s timer launches it, and A surfaces on some
link. If B surfaces there as well, *u*'s link was on its route or just behind its start, and B is often *u*'s own. The graph alone leaves 50
to 500 suspects. That is `companions.hpp`. Its constants were chosen at half size on seed 101.
Each cell is **the best with both changes / the best before**, with the protocol as it stood shortly before `3b9cd0e`:

| run | hit rate | home | public | precision | home | public | surest 5% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| spies, full size, seed 2 | 12.6 / 10.6 | 12.8 / 10.8 | 14.8 / 12.5 | 11.4 / 9.8 | 11.6 / 10.0 | 11.5 / 9.6 | 77 / 73 |
| black-holes, the same | 12.2 / 10.9 | 12.3 / 11.0 | 15.9 / 14.4 | 11.2 / 10.1 | 11.2 / 10.2 | 11.9 / 10.8 | 87 / 85 |
| dropping-spies, the same | 13.9 / 12.0 | 14.0 / 11.9 | 17.7 / 17.8 | 13.6 / 11.2 | 13.7 / 11.1 | 13.9 / 12.0 | 100 / 100 |
| repeat-senders, 3,500 nodes, seed 1 | 14.1 / 13.7 | 11.7 / 11.1 | 41.6 / 39.0 | 12.8 / 12.4 | 12.3 / 12.0 | 16.2 / 15.3 | 100 / 100 |

Repeat senders unmasked: 15.8 / 14.8.

- Where spies drop, the whole gain comes from relays' timers. Where they listen, about a third does, and the rest from `passed_to`.
- **The scenarios understate it.** They have one payment a node, and a real epoch of 600 s at 400 tx/s has 17. With five a node
  (spies, 3,500 nodes, 400 tx/s for 40 s), the hit rate goes from 10.3 to 13.1.
- Spies that send payments of their own down every link would not have to wait for companions. That was not simulated.

## What would blunt it

| leak | change | measured |
| --- | --- | --- |
| Companions | Keep the first hops, but redraw the other pins about as often as a link carries a stem. | Yes, below. |
| Echoes | Keep the embargo running, and pass nothing on, for a held stem that only one peer shows. But that makes a held stem observable. Or launch without pushes, so that both look alike. | No |
| The silence after a stem, which gives the surest 5% | Timers that look the same at origins and relays, or relays that sometimes wait as long as an origin. Both cost time. | No |
| Public senders | They are one in seven of a first hop's inbound peers, so naming only them pays. A first hop could only hide them among more public peers. | No |

With `network.epoch=1` the companions gain nothing (half size, seed 101), and no time to 99% moved by more than 0.15 s:

| best hit rate | spies | black-holes | dropping-spies |
| --- | --- | --- | --- |
| epoch of 600 s, without companions | 10.0 | 10.7 | 11.9 |
| epoch of 600 s | 11.8 | 12.0 | 13.9 |
| epoch of 1 s | 10.1 | 10.9 | 12.4 |

Repeat senders don't pay for it, since their first hop lasts: 14.4% are unmasked, against 15.8% with an epoch of 20 s. Fresh pins do show
a key's first hop sooner, and leave its 56 or so inbound peers. No estimator here turns that into a name.

## What did not work

- Intersecting a key's two first hops (`keys.py`). Of 569 repeat senders, 8 had stems seen from two of their outbound peers, and
  none of them was named. The second hop is hardly used unless the first is a black hole, and those report nothing.
- The first network never blamed a launcher: that rare role died out early in training, and public senders scored 14.1 against the
  built-in 18.2 (dropping-spies, half size). A head start for every role fixed it.
- Once echoes were rehearsed, raising the prior of an origin's own launch up to eightfold gave at most 0.2 points. It had to depend on the pushes.

## The export

Nothing in it was found to leak the truth: `tx`, `payer` and time correlate with the source's number by 0.014 at most, which is chance.
One seed gives the same shuffle in every scenario, so training and testing need different seeds. It leaves out `passed_to`, which the
built-in estimators get, so an outside attack can find only part of the companions.

# Attack: the seam to the chain

A second reader tried to break [the rules for the chain](settlement.md). Each of these twelve has a test in
[cheats_test.cpp](../tests/relay/cheats_test.cpp) that failed before its fix. Eleven came from reading, and the last from the `chain` fuzz target.

| what went wrong | fix |
| --- | --- |
| After a late block, what was asked for again passed for the peer's own offers. With 20,000 waiting, **the honest peer was banned** and none was fetched. | Asking again blames nobody. What doesn't fit is left to catch-up. |
| The allowance for offers shrank with the *open* entries, so a peer that offered 110,000 settled ones, once each, **was banned**. | It follows the whole log. |
| Stems were held against the pool alone, which they reach a second later. Twenty payers of 1,025 coins pushed 9.3 MB over one link, until **the next hop dropped the honest relay**. | A payer's stems under embargo are counted. Under 164 kB now. |
| Two unsigned transactions in a payer's name were chosen over its real one when its funds came, which then **waited for another block**. | A second look after 2 s. |
| A payment that was declined a second time lost its mark as covering others' offers, and **was lost** when its bringer left. | It is marked again. |
| A payer's "first" pair got in again whenever half of the last had expired: 1 KiB more each minute for 1,025 coins. | No pair while the payer's bytes are beyond its limits. |
| A forgery took the place of a double spend's waiting half, which **hid the conflict**. | Only a checked rival replaces one. |
| Two decoys that expire made the real rival a third spend for good, which **hid the conflict**. | Third spends are reconsidered at expiry. |
| Two declined spends with one short id threw each other out, with a catch-up after every block. | Both are remembered. |
| Once spam had filled the shared memory, an honest peer kept only 1,024 declined, and the rest were fetched again after every block. | Whoever brought most loses one. |
| A wallet got `unfunded` because a payment was counted both as on its way and in the balance, when its block beat its fluff. | A block ends the wait. |
| A lagging node kept a payment out of a catch-up as unpayable, and never said when its ledger had caught up. **It was lost.** | It nudges the peers concerned. |

The target found its one in its first 3 CPU-minutes. With all twelve fixed it ran 16 more, 79,700 inputs, and found nothing.

## Not fixed

- **A payer who overspends could still hide a double spend**, by racing four other nonces to the nodes between its halves. That has since been mended,
  as far as it can be: [conflicts.md](conflicts.md).
- **Expiry walks every open spend.** With 1.7 million, a full pool, `Commitments::remove_if` took 0.2 to 0.5 CPU-seconds on a busy machine, once a minute.
  The process peaked at 180 to 460 MiB, by the number of payers. An index by minute would end the stall, at the price of more memory.

These were only reasoned:

- A node that hears of a payer's funding over 3.8 s before both its first hops do has its stems declined, and then starts the fluff itself, which names it.
- Two links and one unfunded transaction, offered on both and then abandoned, buy a catch-up with every peer after the next block. The scan budget bounds that.
- Declined spam with an unacceptable expiry never reaches the spot check, so it needs no real signatures. It is bounded like any other.
- While a payer's own stem has a rival in the pool, that nonce is counted twice against it, so it may get `unfunded` for a second or two. [This has since been fixed](bugs/nonce-counted-twice.md).

## What it costs to fill a pool

Small first spends and then large second ones hold 3,819,440 bytes for a balance of 527,424 coins, or 9,170 bytes for 1,025 with the pair (both measured).
The overdraft has since added three nonces of 2,048 bytes to the second, which makes 15,314 (calculated).
For 512 MiB that makes:

| way | coins held | fees paid | time |
| --- | --- | --- | --- |
| 141 such large accounts, whose spends the chain does not take | 74 million | 23,000 to fund them | at once |
| 35,100 small ones | 36 million | 5.7 million | at once |
| One balance, moved on by a second spend in each block, which strands the rest | 550,000 | 23,000 | 141 blocks, and again every 70 minutes |

The last is the cheapest by far, and follows from evicting nothing.

## An independent attack on the wire, after the requests were rewritten

The attacker had the source and the protocol page, and wrote a client of its own. It confirmed six findings on real nodes.

| finding | cause | what we did |
| --- | --- | --- |
| Two rivals stayed `covered` at different nodes | It ground 16 decoys to share their short id, in 3 minutes. `Clarify` named the *newest* 16 matches, and only the oldest is never offered in full. | `Clarify` names the oldest 16. |
| Newcomers were locked out of full nodes | Whoever dialled most often got every eviction. | Bounded, not ended: [discovery.md](discovery.md#strangers-that-take-every-turn). |
| A freeze of up to 4 s | Hanging up was quadratic. | [requests.md](requests.md#what-attackers-found-afterwards). |
| A node stopped fetching from an honest peer | It replayed stems through that peer, and the node charged the peer for each one that it declined. | Declined stems are not charged. They cost no signature check. |
| Wallets stayed refused at 2,300 tx/s | One busy second in three kept the overload cap on. | The cap ends by the mean of three seconds. |
| 5.9 MB of catch-up requests drew 1,373 MB | The shared budget counts entries read, and not bytes sent. | Left. Charging bytes to that budget would make honest home nodes queue behind the strangers for 40 s, and a stranger can draw as much by asking for bodies. |

## A second attacker

A fresh attacker, with a client of its own, started from the fixes above.

| finding | cause | what we did |
| --- | --- | --- |
| After a partition, rivals stayed `covered` on both sides, and an honest payment was lost | Catch-up skipped each minute whose count and sum of ids matched. The sum has no salt, and Wagner's algorithm finds 16 signed payments with any sum in 3 s. | Every minute is now compared by salted digests. Matching totals only make the buckets larger. A multiset hash such as LtHash would have saved that pass, at 2 KiB of work for each payment. |
| A returning public node was dropped by all its outbound peers | The stranger replayed 16,000 old payments to it, and it passed them on unasked. Peers excused needless bodies only for entries newer than the link. | One is excused for each entry in the pool, however old. The cap on saved-up excuses is gone. |
| A block's last gap came after 110 s, not 32 s | With 100,000 ids that nobody held, the stranger answered each request just inside the time that counts as prompt. | Left. It delays only the report, and any shorter limit would also cut off a slow honest peer that holds the payment. |
| Honest payments reached a home node 26 s late | The node heard of a block 2 s before its peers. Spam from the accounts that the block emptied was valid there and declined here, so it stopped asking all of them. | Only a minority of outbound peers is ever slowed down. The same attack now delays nothing beyond 1 s. A node whose chain has stalled keeps downloading at the network's rate. |
| One dump of 30 MB kept nodes fetching 250 MB in two minutes, and not `ready` | More third spends than a node can remember. It sought the forgotten ones after every block. | It seeks them only when a block names their payer or a minute ends: 46 MB in 70 s on three nodes, and `ready` throughout. A payer that pays one fee in each block still gets the old effect. Backing off would end that, but could leave a rival silent. |

## A third attacker

| finding | cause | what we did |
| --- | --- | --- |
| Honest payments were lost, with every node idle and `ready` | It gave each node thousands of payments that expired seconds later. Their offers stayed queued on honest links, each request timed out, and the window shrank to 16. Silence meant both "gone" and "slow". | A new message, `NotFound`, frees a request at once, and the rest of that peer's queue is left to catch-up. Dropping old offers would have needed no message, but fails if live ids are mixed in, and for catch-up pages. Our first version asked for every queued id, and so let a flooder's false offers be requested at the speed of its link. Charging each denied id as waste only made the flooder redial sooner. Now a denial counts as a timeout. |
| A rival stayed silent at a node whose clock was 15 s slow | The rival expired exactly 70 minutes ahead. The node refused it, and never looked again. | A node catches up again when its clock accepts that minute. The rival is still silent for as long as the clocks differ. |
| A node dropped all its honest outbound peers | Their offers of what it had declined used up an allowance that only pool entries earn. | Only offers of pool entries count against it. |

335,000 random and malformed messages crashed nothing.

## A fourth attacker

| finding | cause | what we did |
| --- | --- | --- |
| A rival stayed silent at a public node with no home peers | The rivals shared a short id, and the offer of one also named a payment that then expired. An offer that is given up on never has its checksum verified, so peers wrongly took the node to hold the other rival. | After giving up on an offer, a node now asks for a catch-up in both directions. |
| A joining home node waited 35 s for a pool of 3.1 million | 112 links each started a catch-up and never finished it. The shared budget charges two whole passes in advance, first come, first served. | **Not fixed.** Charging for what is really read stops only strangers that don't read. The better fix is probably to delete `ScanBudget`, since links now share the thread by time. |

No round has yet come back empty, so the next change here should be followed by a fifth.

# Attack: strangers and visitors, after the workers, the compact encoding and the digests

One round from the inbound seat. Weak points were found by reading, and then tried on real processes on loopback, on a loaded machine.

| finding | cause | what we did |
| --- | --- | --- |
| **A stranger could tell that a public node was a payment's sender.** It offered one short id 245,760 times. That took 8.1 ms for the node's own payment, 4.1 ms for another, and 2.1 ms while it had none. | Each offered id was looked up among the own payments, and a hit takes longer. With none, the search was skipped. | A stranger's offers are not searched, since they never counted. A source's are searched once for each id, and only if they are in order. The search is never skipped. `bench/timing_probe.py` now gives 2.95, 2.95 and 2.93 ms. |
| **A stranger without coins had wallets refused**: 1,230 of 1,663, at a node that was catching up. | It replayed the network's old payments. They were new to that pool, so they looked like an overload. | While most sources are in a whole round, only what sources bring is counted. None of 1,694 was refused. |
| **The same at a node that had caught up**: 1,021 of 1,307. This came from attacking the fix above. | A node that has just joined lacks what the chain confirmed earlier, and takes it from anybody. | A payment that is settled as it arrives is not counted. None of 1,233 was refused. Our first try asked the ledger, and passed its unit test. But a real ledger forgets an id once the pool has it, so there is a test on real processes too. |
| A payer with a few coins held up every newcomer. With 200 visits open at a time, an honest visit took 0.7 to 1.0 s. | A payment in its last 10 s passed a visit's test, was checked, and was then declined. So one payment bought 512 checks on each visit. | A visit uses the pool's own test, in place of its copy of that. A bad visit now costs 0.6 ms, for its bytes alone. The same flood ran four times as fast, and an honest visit took 0.3 to 1.3 s on a busier machine. So the flood needs that much more bandwidth, and is not gone. |
| A stranger could erase proxied senders' lists of recipients. Five answers from a seed agreed on 60 addresses of 60, and on 12 to 14 once a stranger at the same address had spent its budget. | Short answers are random samples, so rounds fail. After five such rounds a seed lost its list. | A seed loses its list only while most seeds work. A sender with no list yet still has only the seeds. |

We first tried to make no first cut at all during a catch-up. That also stops a hostile outbound peer's replay. But restarted nodes then took more in a real overload.
On twelve fault runs at 9,000 tx/s in the simulator, late payments rose from 547 to 603. With the rule above there were 508, on a slightly later commit.

Two other cures for short answers were weighed, and not built. Without the budget, each visit would draw 9 kB for a few hundred bytes. And if all seeds gave the same few addresses,
a spy could choose addresses that are among them.

Nothing was found in the compact encoding, the inboxes or the digests. Three processes sent 854,000 random and damaged messages, plain and compact, on 17,000 links and visits,
while blocks and reorganisations came. The node ran under ASan and UBSan. It did not crash, and honest payments took 1.3 s at most. Its pool was too small to keep digests, so those were only read.

Left as they are:

- A stem that is beyond its payer's limit is checked and then ignored, as often as it comes. Testing the limit first would let a forged stem ask how many of that payer's stems a node holds.
- A source's `Bodies` can still repeat one transaction, and have it looked up each time. By our estimate a hit adds 3% to the work on that body.
- A replay should still look like an overload if the node's chain lags, or if an outbound peer makes it during a catch-up. Neither was tried. Taking the rate from a majority of the sources would end both.
