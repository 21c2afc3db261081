# A yes only on fresh and complete evidence

## The problem

An outside check made the example shop ship goods that were never paid for, in six ways. All had one cause. The node said `covered` and `ready`
whenever it knew of no reason to say no, even if it could not have heard of one, or had heard and forgotten.

| the cheat's trick | what the node got wrong | now |
| --- | --- | --- |
| An earlier nonce expires seconds after the sale | `covered` ignored expiry | Each spend must have 2 to 65 minutes left. |
| The rival is set aside, and comes back with a refill | Only open entries were rivals | Any other spend of the nonce puts it in doubt. |
| The rival expires, but a late block has it | Expiry erased the rival | It counts for 2 more minutes. |
| The rival is dated too far ahead for a slow clock | It was thrown away unread | `HeardSpends` keeps what the pool turns away. |
| The shop's node restarts before its chain does | `ready` said nothing of the ledger | `Watch` needs a block that came after `ready`. |
| The shop's node is frozen, or its peers are | `ready` was a memory | It is worked out from the time, at each question. |

## One number for doubt

`PendingSpends` already kept the lowest nonce that is not covered. Each new rule only lowers that number, so cover is the least of four: the run, the pool's
other entries, `HeardSpends`, and what the pool has dropped. No rule has to look up a rival. A second spend of a nonce ends the cover whether or not the first is there, since a missing nonce ends it too.

A spend that was turned away is kept by id, because it is often honest. A node whose block is late declines a payment, and takes the same one a moment later.
It must have a good signature, or anyone could uncover anyone's payments. That costs a check for each declined spend of a funded payer, where it used to be one in 16.

## Where the wait is counted

| option | why not |
| --- | --- |
| In the shop, from events | That was the old way. The shop can't see a break that falls between two of its questions. |
| In a table beside the policy, fed by `poll_coverage_change` | Every node would read a body from disk for each change, shop or no shop. |
| **A time on each pending spend, and one for the node** | Chosen. It costs 8 bytes a spend. `covered_for_ms` counts from the later of the two. |

`Watch` goes beyond the fixed definition in three places, each towards saying no. A ledger that was current stops being so at a block that says `catching_up`, at a `409`,
and while a block has waited 5 s for the disk. In each case the node knows that it lacks a block.

The first `ready` took a majority of the peers that were linked. But silent peers are soon dropped, and the few that were left then made the node ready again.
Silent peers now count for 10 s more, or until others have taken their places.

## A rival that only others hold

The first version counted every rival that the node had heard of. The judge of the fourth promise then failed 19 of 1,000 shop swarm seeds.
A node that was away never heard of a rival that had been set aside meanwhile, because catch-up leaves those out.

| option | why not |
| --- | --- |
| Catch-up lists all that is set aside | An attacker makes millions of those for nothing, and each new link would carry them. |
| A node pushes the rival when the second spend arrives | The shop's node may be away for that too. |
| **The rival is open again while it contradicts a covered run** | Chosen. It needs no message, and only a payer's lowest such entry matters. |

That left one of those seeds, 274. A node with a fast clock did not ask for the minute that it thought was over, and so missed a rival that most nodes still held.
Catch-up now asks for two minutes more at each end.

Two of about 6,000 further seeds still failed (`swarm --shops`, 210742 and 212119). Only home nodes held the rival, because the public nodes had lost their disks. They heard of it, and declined it as unaffordable,
so it went no further. A pool now takes the lowest rival to a covered run even then. That is at most one unaffordable spend for each funded one.

## Wrong states in the stream

- **An acknowledged payment was lost** if a block had listed it first. The node took the block for proof that it need keep nothing. Such a payment now goes through the outbox into the log, settled.
  Peers can fetch it from there. A spy that asks for it may find that only its sender has it, but only if the wallet gave it to the block maker first.
- **A stale `confirmed`.** A restart checks each confirmation against the ledger by its height, and a payment that came after its block had none. The pool now keeps the height of each confirmed entry.
- **A false gap** named a payment that had expired here before its block came. The node had seen whom it paid, so it now reports nothing.
- **A new node's first snapshot** counted as history even if a shop was already waiting for a sale.

## A second round of attacks

These were played on real processes, through the HTTP API alone. The tests are `test_hidden_rivals.py` and `test_example_shop_attacks.py` in tests/process.

| the trick | harm | promise to shops | cause, and what changed |
| --- | --- | --- | --- |
| Two rivals are set aside while the shop is away, and the first expires | `covered_for_ms` reached 10,000 while peers held the second | Breaks 4 | Peers went on "showing" the expired one for 2 minutes. Its expiry or its dropping now causes a review. |
| A new node catches up before its first snapshot | The same | Breaks 4 | A spend of an unknown payer was declined unheard, and never fetched again. It is now, once a block names the payer. |
| Nodes drop spends of nonces 0 and 2, and the sale has nonce 1 | The network refused the sale for good, while a shop that was away covered it | Outside: there is no rival | A dropped range refused payments that it never held. `DroppedIds` now tells them apart. |
| The same, at the shop's own node | A gap, though a peer held the confirmed sale | Breaks 2 | The same. |
| A sale is confirmed and the block dropped, while shop.py is down | It shipped on the old event, before its stream had resumed | Outside: the node told the truth | It now asks whether its cursor is the newest, and a gap voids what it knew. |
| shop.py is away until a confirmed sale has expired | It did not ship | Outside | The node said `confirmed` without an amount, and the shop waited for one. It now goes by its events. |
| 500 tiny payments a second | An honest sale waited for the whole 15 s of the flood | Outside | shop.py synced each event, and shipped only from an empty queue. It does neither now. |
| Two copies of shop.py share their books | Both shipped | Outside | It locks them. |

Two more were found by reading, and were not played. shop.py did not sync its folder, so a power cut could have made it ship twice.
And expired ids were remembered by 61 unsalted bits. With about 2^31 tries, a payer could have made an expired payment read `confirmed`. They are salted now.

These attacks failed:

- Memos that nearly name an order, a large fee in place of the amount, a price paid in parts, the right memo to another key, and three payments for one order.
- An earlier nonce that empties the account and comes last, sums that pass 64 bits, and the very last nonce.
- A reorganisation that revives a rival which only the shop's peers hold.
- A restart that forgets an expired rival, at a shop whose clock is a minute fast. Catch-up fetches it again from the peers that still hold it.

## A third round of attacks

Four more tricks broke promise 4. In each, peers held a rival that only a whole round could show, and that round came late or never.
The tests are [hidden_rivals_test.cpp](../tests/relay/hidden_rivals_test.cpp) and `test_hidden_rivals.py`.

| the trick | played on | cause, and what changed |
| --- | --- | --- |
| Fill the shop's memory of declined spends. Then send the rival from a new account, before the shop has the block that funds it. | Real processes | It was neither heard nor remembered, and a block led to a whole round only if something remembered now fitted. So it stayed hidden until the next minute. Forgetting an unfunded spend now calls for that round too. |
| The shop's peer has dropped spends around the sale's nonce, holds a rival set aside, and restarts. | Real processes | It took the sale for a dropped spend, so it never showed the rival. A spend that is turned away from such a payer now has the rival shown. |
| Make pools differ, and cause hints until whole rounds must wait for their budget. | Relays in a test | Ordinary rounds kept the node watching meanwhile. They no longer count while a whole one is wanted. |
| Pay just after a reorganisation, of which the shop's peer hears 5 s later. | Relays in a test | The peer waited 2 s to hint, and the shop then waited for its next round: up to 10.6 s in all, with a round trip of 300 ms. That round now begins at once. |

The third cure has a price. A payer who keeps large pools different, and keeps causing hints, can keep a shop's node from watching. The shop then waits for blocks.
Telling peers the few ids that are open again, in the ordinary tally, would avoid that. It has not been built.

Reading found nothing in blocks that are applied in pieces, in the digests, or in the waits before a gap. A rival that a visit brings and the pool declines is not heard, like one in a stem.
No pool holds it then, so no promise is broken. Nor is one by a restart that forgets `HeardSpends`: the first round fetches again whatever peers still show.

## A rival that has expired

The judge found two ways in which a node forgot an expired rival before its 2 minutes were over. One was a restart (`swarm --shops`, seeds 54 and 89).
In the other, the rival expired while a block had settled it, and that block was then dropped (22 and 180). Both had one cause.
The policy was the only one to remember, and it remembered only what had been unsettled, and only in memory.

| option | why not |
| --- | --- |
| Cover nothing for 2 minutes after a restart or a dropped block | It stops honest trade. |
| Keep entries in the pool for 2 more minutes | Every reader of the pool would have to skip them. |
| Read the expired headers from disk at each dropped block | That is 48,000 reads at 400 tx/s, in the relay's thread. |
| **The pool says when a spend of a nonce last expired, whatever its fate** | Chosen. The policy asks for each pending spend, and its own memory is deleted. |

A segment now stays on disk for those 2 minutes, so a restart reads the same facts again. In memory the pool keeps the 32-bit tag that its index already had.
Honest payments sometimes shared such a tag, so it [now has 64 bits](bugs/shared-spend-tags.md).

## Left open

A wiped node declines every payer until its first block, and has everything within 2 s of that. So a payment is late if its deadline falls in those 2 s.
A cure would hold unfunded payments until the block comes. [judge.md](judge.md) says how a chain that starts late is judged.

Beyond [a limit of ids](bugs/dropped-ids-forgotten.md), a node goes by its dropped ranges alone. It may then refuse a cheat's sale, and report a gap if the chain confirms it.

A cheat could also hide a rival behind the shop's peers, and a cap of 9,999 on `covered_for_ms` stopped only one way of doing so. [Vouching](bugs/rivals-that-stop-at-the-peers.md) has replaced it.
