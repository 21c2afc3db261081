# Bugs

Each with how it showed, its cause, and the test that now holds it down.

## A collision kept a transaction from a peer for good

Found by reading, and shown with two transactions ground to share a short id. A peer that offered the short id was
noted as holding *our* entry with that id, so ours was never offered to it. The checksum then brought us its
transaction, but nothing brought it ours: 6 of 10 runs between two public nodes, and 5 of 5 across a home node, where
itemized tallies made the same mistake. Now a failed checksum makes both sides name their entries in full.
`Collisions.APeerThatOffersOneTwinIsStillToldOfTheOther`.

## The list of first hops confused "first" with "in use"

Only the head of the list could be demoted, so once that peer had left for good, a black hole in second place cost
every later payment a whole embargo. And a full list dropped its head, connected or not, so 32 changes among the
*later* hops drew a new first hop. Both now go by which hops are connected.
`FirstHop.AStandInForOneThatHasLeftIsDemotedLikeAnyOther`, `FirstHop.IsNotPushedOutByTheComingAndGoingOfLaterHops`.

## Inbound links could queue up to block a transaction

Sixteen links that offered a transaction first and never sent it kept it from a public node for 45 s, although an
honest outbound peer had offered it too. By answering worthless decoys each kept its good standing and got four timeouts,
and they were asked in the order that they had come. Now a request that a peer has passed over gets one timeout, and the
retry goes to outbound peers first, then to whoever lapsed longest ago: under 1.1 s. A peer that answers its decoys in
order, slowly, still gets its four timeouts, but only once.
`HostilePeer.ManyInboundLinksThatOfferAndWithholdDelayATransactionByOneTimeout`.

## An honest node could be framed as a waster

A node that starts a fluff pushes the body unasked, and a body that the receiver already held counted as waste. So
an attacker who sent the same stems to a diffuser and bodies to its peer cut the link between them, as misbehaviour, and
embargoes that fire together under load could do the same. Now an inbound peer is excused one needless body for each that
the pool takes. `HostilePeer.CannotGetAnHonestDiffuserDroppedByRacingItsPushes`.

## Two ways to buy CPU cheaply from the fetcher

An empty `Bodies`, one byte, made it look through the peer's waiting offer again: 4,096 pool look-ups. And an offer of one
short id 4,096 times was asked for one copy at a time, at 41,000 look-ups a second until each had timed out. Now only an answer
refills the window, and a short id already asked of that peer counts as asked.
`HostilePeer.MessagesThatAnswerNothingDoNotMakeUsLookThroughItsOffers`, `HostilePeer.AnOfferThatRepeatsOneIdIsNotWorkedOnForEver`.

## Peers could decide what a node told its operator and its wallets

One inbound peer that offered invented ids and sent any body each second made the node `behind`, and so not `ready`. And
an outbound peer that read *relayed* stems slowly got wallets refused with `queue-full`. Now `behind` goes by outbound peers, and
congestion by own stems. `HostilePeer.AnInboundOneCannotMakeANodeSayThatItIsBehind`,
`HostilePeer.OneThatReadsRelayedStemsSlowlyDoesNotGetOurWalletsRefused`.

## A home node sat on the answer to its own `Clarify`

The full ids come as an ordinary offer, which a home node has not subscribed to, so it waited four seconds before asking.
Across a home node, a collision then took 10.3 s to clear. Now a full id whose short id the pool holds is asked for at once.
`Collisions.ATallyExposesTheTwinOfWhatAHomeNodeHoldsInBothDirections`.

## Holding a stem shifted the fluff's random numbers

Two relays that differed only in holding a stem sent different bytes, at different times, in 42 of 56 probes: the embargo
drew from the stream that salts and offer timers come from. Nobody could have used that without the seed, but it would have hidden a real leak from
any such comparison. The stem now has a stream of its own, and the transcripts are identical. `Leaks/HeldStem.*`.

## A second attempt went to the hop that had swallowed the first

On a testnet with black holes, a listening adversary was sent 43 stems twice. A payment's next hop was chosen by its rank, and
a demotion between two attempts swaps the first two ranks, so the payment went to the same black hole and waited out another
embargo. A payment now remembers the hops that it has tried. `Restem.GoesToAnotherHopEvenIfTheFirstWasDemotedMeanwhile`.

## A live stream fell behind the pool on a busy node

At 9,000 tx/s the testnet's watcher saw entries up to 1.63 s after their `at_ms`, while the lab itself ran on time. A reader got 64
entries for each turn of the event loop, and a busy node's turns take milliseconds. A turn now yields up to 1,024 entries or 128 KiB, and the same
scenario's worst lag was 0.37 s. `test_a_stream_that_is_behind_gets_hundreds_of_entries_in_one_turn_of_the_node`.

## The judge blamed a new disk for what the old one acknowledged

A wipe began at 6.0 s, and a wallet read its acknowledgement at 6.007 s. The judge took that for a promise made after the wipe, and
called the payment lost. The disk is now the one that the node had when the wallet's turn came.
`Deadlines.AnAcknowledgementReadJustAfterAWipeBeganCameFromTheOldDisk`.

## One peer could oust a home node's other pushers

A body that came from anyone but its slice's pusher counted against the pusher, even one that no honest node had. With 200
transactions shown to the victim alone, one outbound peer took all 32 slices. Now at least two peers must have filled in. Two that collude
can still do it; that costs the victim time and bytes, since tallies still repair.
`Fluff.OnePeerCannotOustTheOtherPushersWithTransactionsThatOnlyItHas`.

## Thirty links could take the whole thread with catch-ups

A peer may start a catch-up each second, or nudge us into one every two, and may name every minute. One pass over an hour's
traffic (1.44 million entries in a plain array) took 18 ms, and serving takes two, so by arithmetic 28 inbound links fill a core
with a kilobyte a second each. Repeated catch-ups with inbound peers now share a budget. A link's first is exempt, so that
a restart is never slowed; whoever keeps reconnecting escapes it, and nothing here limits that yet.
`CatchUp.ManyInboundLinksShareOneBudgetAndAnHonestOneStillGetsItsTurn`.

## Syncs for nobody stalled a shared disk

A testnet of 420 nodes refused 11,308 of 11,982 payments with `disk-failed`, on a disk that had not failed. Every node synced
its pool 20 times a second in case somebody was reading, and the outboxes' syncs queued behind those. Now the pool
syncs promptly only while somebody waits, and a slow sync is `queue-full`; [store.md](../store.md) has the figures.
`PoolSyncs.WithNobodyWaitingNewsLiesForASecondAndPagesSayThatTheyAreStale`,
`test_a_page_has_whatever_was_delivered_a_tenth_of_a_second_before_it`.

## An own payment was counted twice against the pool's room

A node with a pool of 1 MiB refused wallets after some 440 payments of 1 KiB, under half full. Admission added the outbox to
the pool, and a payment that has come back as fluff is in both until its timer retires it. A slow fluff had mostly hidden
that. Now only those that the pool lacks are added. A first fix, which counted from the oldest such payment onwards, still
failed 7 runs of 8, since payments that wait for a node's links to settle are overtaken.
`test_a_full_pool_refuses_wallets_loses_nothing_and_still_relays`.

## Checking the leak tests

25 leaks were planted in the relay, one at a time: answering a request, an offer, a page, a summary, a tally, a conflict, a
replay, the API or the status from a held stem, and each of the others that `tests/relay/leaks_test.cpp` names. The test of
that name failed every time.

## A node that fell behind buried its own upload

With 3 Mbit/s down and 1 up through a spike (`scenarios/slow-links.toml`), a node lost 4,418 payments: half a minute after
the spike it was fetching at a quarter of its link. It took each transaction long after its peers had tallied it, so it
offered every one back to all eight, and its requests queued behind the offers. Nudging them instead still left 452 lost,
because each then ran a catch-up against it, for which it listed nearly all that it had. Nudges now wait until the node is
level, and go out one in six seconds meanwhile. `Simulator.NodesTooSlowForASpikeRecoverAfterwards`.

Left alone: `quick-textbook` on a 0.4 Mbit/s link fetches each body five times, since a frame from each of eight peers takes
longer than a request's timeout. Counting lapsed requests against the window changed nothing (489% to 478%). The default on that
link fetches 1.6 copies and keeps the promises.

## Two sides of a long partition would never have met again

Found by reasoning, before anything ran: both sides refill their outbound slots from spares, so after the heal nobody has a
reason to dial across. A node now keeps redialling its first eight peers, and they take their slots back.
`Dialer.HoweverPeersComeAndGoItFindsThoseThatAreUpWithinTenSeconds`, and `partition.toml`.

## A simulated flood cost more the longer it ran

Swarm seed 658 ran for minutes, and the swarm at first just capped its flooders' upload. A profile had over 40% of the time in
stepping through timers. A socket that waited for its upload was also woken by each credit from the far end, found no room, and set a
second timer; and every timer set another when it rang. A socket now records what it waits for. In the test's flood the same bytes
take 9,445 steps instead of 28,332, and the seed took 14 s uncapped, a third of that to draw false ids, which are now a random
stride. `Roles.AFloodWakesItsHostsOnlyToSendOrToReadAFrame`.

## A small testnet with public flooders never started

The lab waited for every node to have all its outbound links, but a flooder is dropped, and six public nodes leave no spare.
It now waits only for the links that can last. `test_a_network_with_no_spares_starts_although_its_flooders_get_dropped`.

## Two ways to upset the scenario reader

Both were found by the `scenario` fuzz target, and are in its corpus by name. `--set name=` with bytes that are not UTF-8 was taken
as a plain string, and the scenario could then not be written out and read back. Files never had this, since the TOML parser checks
them; now it checks overrides too. `Scenario.ABadOverrideIsBlamedOnTheOverride`. And `public = 3e34` made toml++ cast that to
an integer, which is undefined. The size is now checked first. `Scenario.AnErrorNamesTheFileTheLineAndTheKey`, and the corpus under UBSan.

## One stem could cost any number of signature checks

Found by reading. The embargo noticed a link's repeat only after the signature had been checked, and a stem is not in the pool, so
for the 1.2 s of its embargo each copy was checked anew, and the sender was never dropped. The embargo is now asked first.
`Budgets.AStemThatOneLinkRepeatsIsCheckedOnce`; [budgets.md](../budgets.md) has five more of its kind.

## Three late seeds in the first 10,000 of the swarm

Each is a `SwarmFinding` test.

- **2285.** A sender on 0.5 Mbit/s, whose first hop swallowed stems, started its own fluffs with eight copies each, and 200 payments were
  up to 5 s late. Two guesses failed. Looking for links with output waiting left 49 late, since socket buffers hide two seconds of such
  a link. Giving a stem back the time that it had queued made it 125. Now a node whose own stems have lately had to wait sends one copy.
- **4542.** After a restart a sender fluffed more than 16 payments at once, so each further one went to a single peer, and a withholder
  drew one. The burst is now 64.
- **6836.** A node lost all its peers to one power cut and tried eight spares, all dead too, before it tried more. It now tries
  sixteen as soon as it has lost half its peers.

## Found by running the testnet's fault scenarios in the simulator

- **Refused at 49.9% of a small pool.** Nodes refused at exactly half, and nobody outside can tell to the millisecond when a pool crossed
  that. They now refuse from 17/32. `Admission.WalletsAreRefusedWhilePeersStillFitAndNothingIsEvicted`.
- **The witness reported duplicates that were collisions.** Among 150,000 transactions a few short ids collide, and it took an offer of one
  for the other. It now passes over a short id that two transactions share.
- Late payments at three times the peak: [overload.md](../overload.md).

## Refused for what a partition had piled up

Fault run 12, on real processes at 3,000 tx/s: a home node refused 35 payments just after a 4.8 s partition healed. Its links had survived, so the stems
that had waited in them made its upload look too slow. A link that starts moving again now gets 4 s to clear them.
`Admission.NothingIsRefusedWhileALinkWorksOffWhatPiledUpInAStandstill`.

## A wrong clock emptied the outbox

A node that started with its wall clock far ahead retired every own payment as expired, and they were gone when the clock was put right. Now a
payment's lifetime must also have passed on the monotonic clock, which after a restart means an hour. The pool is still emptied, and stays closed to
those expiries, so the node stems such a payment every 20 s or so until it expires, and never shows it as `seen`. One that the node had to put in its
own pool, and that no peer had yet taken, is still lost. `test_acknowledged_payments_get_out_once_a_clock_that_started_years_ahead_is_right`.

## Found by checking the chain from outside

Each is reduced to a few payments in [test_chain_findings.py](../../tests/promises/test_chain_findings.py).

- **An overspender's conflict reached nobody.** Two nodes acknowledged rivals, and a third nonce had used up the balance between them. Pools now allow
  [an overdraft](../settlement.md#the-overdraft). `Cheats.RivalsThatTwoNodesAcknowledgedMeetThoughAnotherNonceUsedUpTheBalanceBetweenThem`.
- **A restart hid such a pair**, since catch-up withheld all that a payer can't pay. It now hands on three such nonces, and three double spends more.
  `Cheats.AnOverspendersDoubleSpendIsHandedOnAfterARestartEvenBeyondItsOverdraft`.
- **A shop missed a sale of new money.** Its node declined it as unfunded, and one snapshot then funded and confirmed it, so it never came to fit. What is
  confirmed is now asked for again too. `Declined.WhatOneBlockBothFundsAndConfirmsIsFetchedForTheShops`.
- **`202` became `409`** once a payment was replaced before it reached its node's pool. The relay had let it go; the node now asks the outbox's shelf, which
  holds 16,384 until they expire. `StoreOnDisk.APaymentThatIsReplacedInTheOutboxIsRecognisedAfterARestart`.
- **The docs promised shops too much.** What is confirmed while a node is away never reaches it. That is by design, and they now say so.

After these, `larkspur-lab swarm --seeds 1..1500` broke no promise, nor did five runs of `python3 -m tests.promises chain --public 5 --home 6 --rate 400`, and the
`chain` fuzz target found nothing in 5.4 CPU-minutes (21,300 inputs).

## A reorganisation lost a payment that had been handed on

A node that waits for witnesses hands the body to one peer, and never offers it to that peer afterwards. If the peer declined it and then heard of a
reorganisation, it forgot the body and caught up at once, before the first node's pool had it. It now catches up again 2 s later if the payment is still missing.
The `chain` fuzz target found this within two CPU-minutes, and its corpus has both inputs.
