# Attacks that had only been admitted

**Found by.** Already known at `3fb37f5`.

The journal and [hardening.md](../../docs/hardening.md) named these attacks, and most had never been tried. Each is now a deterministic test, but for the two timings at the end.
Names that begin with `…` are in [lesser_attacks_test.cpp](../../tests/relay/lesser_attacks_test.cpp).

## Fixed

| how it showed | cause | fix, and its cost | test |
| --- | --- | --- | --- |
| Beside 110 links that ask for whole tallies, a catch-up from one peer took over 30 s. | Much that is missing was listed an eighth at a time, so that eight peers could share the work. One peer alone made nine passes. | A large pool is cut into no more parts than there are outbound peers. A peer that links late may list some ids a second time. | `…AskForWholeTallies…`, on a model of the thread at a hundredth of the size |
| A cheat gave one peer 24,000 third spends. A home node asked for them, declined them, and dropped that honest peer. | A page of answers is larger than a link's overdraft. | Declined answers to our own requests run up a debt, and end no link. That peer is asked for nothing until it has paid, which can take minutes, or until [it is needed](held-in-debt.md). | `…ACheatsThirdSpends…` |
| A cheat kept whole tallies waiting. A payment whose block was dropped was then late at a node that never saw that block. | Only a whole tally showed a reopened entry. | A peer that has not asked for one within 4 s is offered up to 4,096 of them. | `…MakesNoPaymentLateWhoseBlockIsDropped` |
| An outbound peer cost a home node 7 GB a day. It pushed payments just before the block that funded them, and never sent them again. | Each block refunded them. | At home, refunds are limited to one whole debt, and then 1 kB a second. An honest peer that is often far ahead of our ledger is held back sooner. | `…RefundsForBodiesThatNeverCome…` |
| An outbound peer cost 1.9 GB a day beyond its budget. It padded each dial, and hung up. | 64 KiB of unknown messages were free before a welcome. | A dialler takes 1 KiB. A later version can't put more there. | `Discovery.APeerThatPadsEachDial…` |
| Peers that had left kept the table of declined payments full, with ones dated far ahead. Honest peers' were then not remembered. | Entries outlived their link, and those never expire. | A full table forgets what departed peers brought. Those who had named it get a whole tally. | `…PeersThatHaveLeft…` |
| Idle connections from many machines pushed out the handshake of a peer that had restarted. | The oldest connection went first. | A quarter of each table is safe for machines [whose places are kept](no-place-for-a-returning-peer.md). Others then have 192 entries, not 256. | `Discovery.ACrowdOfMachines…`, `PeerLinks.LetNoIdleSockets…` |
| Sixty full batches at once took 1.1 s on two cores, and 150 took 1.3 s. Twenty took 0.7 s. | Up to 200,000 payments could wait, and even refusing those one at a time takes a second. | Beyond 24,000 a batch is refused whole, unread. A batch also gives up sooner for each payment that waits ahead of it. The slowest answer now takes 0.8 s. A machine with many cores refuses some that it could have taken. | `LaterAnswers.OfSixtyFullBatches…`, for the limit alone |

Colliding short ids could [get an honest peer banned](ground-ids.md) or [demoted](ground-slices.md). Both had been fixed already.

## Tried, and no promise is broken

- A pusher withholds, and escapes demotion by changing its distance. No payment takes over 1.5 s.
- An announcer is always early, so that honest pushes are needless copies. No link is lost, and no payment takes over 1.5 s.
- Two late peers strain a home node at the peak. No payment takes over 5 s.
- One peer takes every early hint. Two sides still join within 10 s.
- A stem is replayed on fifty links. It is delivered once, and is not passed on once the pool has it.
- Unpayable stems come at 3 MB a second, on links of 2 Mbit/s. Own payments still reach every pool within 10 s.
- Strangers get fresh budgets from new addresses each second. `Crowd.*` already showed that catch-ups and fresh payments are in time, on an upload of 200 Mbit/s.
- Stems are checked again and again. `WorkerPool.*` already showed that wallets and outbound links go first.
- A checkpoint of a shop's events holds the event loop. With every payment of the network's peak followed, 3.4 million, it took 0.56 s, which is within a wallet's second. Each minute's pass over 4.5 million took 0.07 s.
  These were timed once, on a folder in memory. The pass over senders that have had payments dropped was not timed.

## Still open

Each has a test in the suite `KnownIssue`.

- **A flood pushes out a slow handshake**, from a visitor's own exit or from many machines. Until it speaks, the caller is one more silent connection. Any table of bounded size must let some go, and can't choose.
- **Strangers draw on a public node's upload**, so a catch-up that fits the node's own link is late. Take two runs that differ only in which of 120 callers is honest.
  All ask for the same, and the upload can't serve them all in 30 s. So in some run the honest one is late, whatever the order of service.
- **A stranger at a node's own address** gets it banned, leaves it a debt, or takes its slots. The public node sees the same in a run where both callers are the stranger, and must then limit them.
- **A cheat keeps pools apart**, so a shop's node stops watching, and a payment that was set aside comes late. The offers above cure only what a block had settled.
  We tried offering every entry that is open again. The test's payment then came in time, and no other test of the relay failed, but the shop's node still did not watch.
  We did not keep that. A cheat can have its own entries opened again for nothing, so it could fill the 4,096 offers, and crowd out a dropped block's payments too.
  We also tried those offers in place of the hint, for what had only been set aside. The shop's node then watched, and the payment came in time. But a sender's 1,000 payments that were open again missed their deadline.
  A cheat that opens over 4,096 entries at a block would still cause the hint. And an offer is no part of a round, so a shop could count before it had fetched a rival. We did not keep that either.
  The ordinary tally would have to cover them, with a share for each sender. That was not built.
- **A replayed stem shows a node's next hop** for that payer. A key's stems take one way on purpose, since a way that changes tells spies more. No cure was built.
- **A fast clock is put right soon after a start.** The node [no longer freezes](reload-in-one-step.md), but it refuses wallets until it has read its pool again.
