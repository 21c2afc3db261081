# Journal

One file for each decision: the problem, what was tried, the numbers, and the wrong guesses. [results.md](results.md) has where things stand.

| the protocol | |
| --- | --- |
| [one-fluff](one-fluff.md) | The fluff as it is: no state that one peer can set, and slices against young pushes |
| [one-budget](one-budget.md) | A link pays for every byte |
| [outward-stems](outward-stems.md) | The stem's route as it is: three designs, and what a restart gives away |
| [stem-timers](stem-timers.md) | What a sender may conclude from silence |
| [readable-first-hop](readable-first-hop.md) | Why the first hop is not encrypted |
| [send-proxy](send-proxy.md) | Own payments through Tor: recipients that a seed can't choose, and retries that say little |
| [embargo](embargo.md) | The earlier timers, and why speed and the spies' surest guesses can't both be had |
| [stem-routes](stem-routes.md) | The earlier routes: weaving through home nodes, routes drawn for each stem, and a lasting first hop |
| [attack](attack.md) | An independent attack on the stem, and the two leaks that it found; one on the seam to the chain; and one on visits, the workers and the compact encoding |
| [attack-outbound](attack-outbound.md) | An independent attack by a peer that the node has dialled: six ways in, and what is left |
| [fluff](fluff.md) | The first fluff: slices, and why geography mattered more than timers |
| [requests](requests.md) | Whom to ask for a missing transaction, so that no stranger can censor it |
| [trusting-peers](trusting-peers.md) | False backlogs, full peers, and when a payment counts as seen |
| [tallies](tallies.md) | Every peer a witness, at 2.4 bits a payment |
| [digests](digests.md) | A cheap catch-up between pools that hardly differ |
| [reconciliation](reconciliation.md) | Erlay's way: built, measured and removed |
| [settlement](settlement.md) | Pools that rightly differ: late blocks, cheats and spam |
| [covered](covered.md) | One admission rule, under which no rival of a covered payment stays silent |
| [watching](watching.md) | A shop gets a yes only if its node would have heard of a reason to say no |
| [setting-aside](setting-aside.md) | Pools that one moving balance can't fill |
| [conflicts](conflicts.md) | The excess spends that this rule replaced, and what no design can promise |
| [outages](outages.md) | Losing most peers at once |
| [spam](spam.md) | One payer's share, and slowing a peer without blaming it |
| [missed-sales](missed-sales.md) | Fetching what the chain confirmed while a node was away, and when to report a gap |
| [overload](overload.md) | Three times the peak, and telling that from a rush |
| [lossy-links](lossy-links.md) | A spike over TCP connections that lose packets |
| [discovery](discovery.md) | Finding peers, and keeping out of an eclipse |
| [changing-the-wire](changing-the-wire.md) | Versions, feature bits and unknown messages |
| [compact-encoding](compact-encoding.md) | Fewer bytes and packets on a real wire, and which keys a link may refer to |
| [tuning-constants](tuning-constants.md) | One header for all of them, and which follow from others |
| [special-cases](special-cases.md) | Each rule switched off in turn: the test that holds it, or why it went |
| [budgets](budgets.md) | The earlier meters of what a stranger can make a node spend |

| the node | |
| --- | --- |
| [state-machine](state-machine.md) | The boundary that lets the simulator run the code that ships |
| [store](store.md), [leaving-the-pool](leaving-the-pool.md) | The pool and the outbox on disk |
| [source-probe](source-probe.md) | A peer that delays a payment's return, to see who sends it again |
| [operations](operations.md) | Metrics that show no stem, the package, and a new user's first run |
| [ledger-store](ledger-store.md) | Blocks, fates and alerts in the node |
| [pauses](pauses.md) | No long pause for a block or an expiry |
| [shop-stream](shop-stream.md) | Whose events to log, and finding them again after a crash |
| [reorganisations](reorganisations.md) | Undoing blocks on disk and in the pool, through a crash |
| [library](library.md) | What the core knows of a chain, and one door into the pool |
| [node-for-any-chain](node-for-any-chain.md) | What a chain tells the node, and where Larkspur's own parts went |
| [embedding](embedding.md) | The installed library, and what relaying Stellar asked of it |
| [real-tor](real-tor.md) | Visitors that share an exit, a restart without the proxy, and what a capture can prove |
| [links](links.md) | Many peers on one thread |
| [sharing-the-thread](sharing-the-thread.md) | Measured time for inbound links, and a node whose every slot is hostile |
| [several-cores](several-cores.md) | Checking signatures on other threads, and what then limits a node |
| [baseline](baseline.md), [node-cost](node-cost.md) | What real nodes cost, at first and now |

| the checks | |
| --- | --- |
| [simulator](simulator.md), [testnet](testnet.md) | The two instruments |
| [baselines-in-the-lab](baselines-in-the-lab.md) | Running other protocols for comparison, when the node has no way to turn its stem off |
| [other-systems](other-systems.md) | Monero and gossipsub, on the same work |
| [stand-in-chain](stand-in-chain.md) | Blocks, double spends and spam that can't hide a broken relay |
| [judging-shops](judging-shops.md) | Overspenders, reorganisations, and checks of what a shop is promised |
| [judging-unpaid-sales](judging-unpaid-sales.md) | How the lab tests `covered_for_ms`, and the holes that it found |
| [cluster](cluster.md) | The testnet across machines, and what it costs |
| [building-on-the-node](building-on-the-node.md) | The dev chain, batches, the clients and the container image |
| [demo](demo.md) | Judging a run that has no script and no end |
| [judge](judge.md), [estimators](estimators.md) | How the promises are read, and the spies |
| [report](report.md) | What `--html` records and draws, and what it costs |
| [censor](censor.md) | A stranger that tries to stop every payment, and what it still gains |
| [planted-bugs](planted-bugs.md), [fuzzing](fuzzing.md) | That the checks can fail |
| [checking-from-outside](checking-from-outside.md) | 59 runs of real nodes against the promises, and what they found |
| [checking-shops-on-fresh-seeds](checking-shops-on-fresh-seeds.md) | 10,000 seeds with cheats, and how soon honest sales count |
| [last-fresh-seeds](last-fresh-seeds.md) | The last sweeps of the simulator, and the cause of each failure |
| [searching-peer](searching-peer.md) | A hostile peer that finds attacks by itself |
| [traitors](traitors.md) | What one outbound peer can do, and the adversaries of the new fluff |
| [attack-inbound](attack-inbound.md) | What strangers at a public node did to the new fluff and stem |
| [build-time](build-time.md) | Compiling each module as one file, and running the tests' stages side by side |
| [bugs](bugs.md) | Every bug found, with its cause and its test |

Older entries use names that have since changed: `Pace` is now `TokenBucket`, `Hearsay` is `Quarantine`, `Declined` is `RecentRejects`, `Survey` is
`GetSummary`, `Nudge` is `ResyncHint`, `Clarify` is `GetFullIds`, `Scout` is `OutboundSelector`, and `Settlement` became `Policy` and `AccountPolicy`.
The quarantine, summaries, checksums and `GetFullIds` have since been removed.

## Bugs of the last round

One file for each: how it showed, its cause, its fix with what that cost, and the test that shows it.

- [The tests lost their ports to other sockets](bug-ports-taken-in-tests.md)
- [A declined payment was never asked of the only peer that held it](bug-declined-and-never-asked-again.md)
- [One request could take gigabytes, and large bodies had no limit together](bug-endless-headers.md)
- [One request could end the process](bug-exception-from-one-connection.md)
- [A stranger could keep wallets out of the API](bug-unread-answers-lock-the-api.md)
- [A web page could use the API](bug-web-page-uses-the-api.md)
- [Stopping a node left batches half taken and unanswered](bug-stop-drops-batches.md)
- [A slow disk told a shop that it was up to date](bug-empty-page-on-a-slow-disk.md)
- [121 addresses could lock everybody out of public nodes](bug-free-tokens-lock-the-slots.md)
- [endless-hold](bug-endless-hold.md): one hostile peer could make a sender wait for ever
- [expired-stem](bug-expired-stem.md): an expired payment was delivered and forwarded
- [replay-after-launch](bug-replay-after-launch.md): a replayed stem showed which links it had crossed
- [stem-flood](bug-stem-flood.md): a flood of stems drove senders to other first hops
- [One failed dial erased an address for good](bug-forgotten-addresses.md)
- [A tiny side of a partition fell apart](bug-tiny-side-falls-apart.md)
- [A home node stopped answering its only peer](bug-lane-never-woken.md)
- [A home node dropped honest peers for bringing back its own backlog](bug-dropped-for-its-own-backlog.md)
- [A stranger wedged a public node's honest links](bug-one-drop-lost-anothers-answer.md)
- [A request or a round could stay open for the life of its link](bug-answers-without-a-deadline.md)
- [Late tallies ate a public node's memory](bug-late-tally-memory.md)
- [Strangers froze a public node by answering all at once](bug-tallies-at-once.md)
- [Payments with colliding short ids got honest nodes banned](bug-ground-ids.md)
- [A whole tally left out all but the oldest 128 minutes](bug-more-minutes-than-rows.md)
- [Tor's return was noticed slowly](bug-tor-return-noticed-slowly.md)
- [An acknowledged payment was dropped with the spam](bug-repeat-then-dropped.md)
- [A reset of the ledger dropped open payments](bug-ledger-reset-dropped-payments.md)
- [One start with a fast clock deleted proxied payments](bug-fast-clock-wiped-proxied-outbox.md)
- [Own payments beyond the shelf were given up](bug-shelf-gave-up-payments.md)
- [A fast clock made the outbox give up payments early](bug-fast-clock-shortened-the-outbox.md)
- [Expired own payments blocked their payers](bug-expired-outbox-blocked-payers.md)
- [Expired entries filled the disk](bug-expired-entries-fill-the-disk.md)
- [A node whose disk had filled never started again](bug-full-disk-never-recovers.md)
- [A stalled disk froze the event loop](bug-stalled-disk-freezes-the-node.md)
- [A node said `ready` after its disk had failed](bug-ready-after-a-failed-disk.md)
- [After a sleep, expired payments kept the pool full](bug-sleep-taken-for-a-leap.md)
- [A damaged outbox cost all its payments, or passed in silence](bug-damaged-outbox.md)
- [A funded payment was refused as `unfunded`](bug-unfunded-before-review.md)
- [A wallet was judged by the balance at a fork](bug-unfunded-at-the-fork.md)
- [Wallets said "paid" of payments that were not](bug-spent-nonce-called-paid.md)
- [A payment that was being saved was called unknown](bug-saving-was-unknown.md)
- [`wallet pay` paid twice after a timeout](bug-wallet-pays-twice.md)
- [A `503` stranded all of a wallet's later payments](bug-wallet-stranded-by-503.md)
- [One torn line stopped a wallet for good](bug-wallet-torn-line.md)
- [The wallet signed again with a nonce that the chain had spent](bug-wallet-reuses-spent-nonce.md)
- [The wallet took a proxy's answer for the node's](bug-wallet-behind-a-proxy.md)
- [The example wallet paid twice](bug-example-wallet-pays-twice.md)
- [The clients said that a payment which had gone out could not travel](bug-may-travel-forgotten.md)
- [An answer that was cut short escaped from the clients as a JSON error](bug-cut-answer.md)
- [`wait_until_safe` could wait for ever](bug-wait-never-ends.md)
- [The operator's guide gave shops a cursor that the node refuses](bug-after-zero.md)
- [A start deleted other people's files](bug-start-deleted-other-files.md)
- [A sale that turned up after its gap was never shown](bug-sale-after-gap.md)
- [A stranger put off a gap for as long as it liked](bug-stranger-put-off-gap.md)
- [After a crash, a dropped sale stayed confirmed](bug-crash-kept-confirmation.md)
- [A flood made the node forget a confirmed sale](bug-flood-forgot-confirmation.md)
- [A crash turned a confirmed sale into a replaced one](bug-crash-replaced-sale.md)
- [Dropping a snapshot unconfirmed a sale of an earlier block](bug-dropped-snapshot.md)
- [A reset of the ledger called old sales expired](bug-reset-unsettled-old-sales.md)
- [A reset of the ledger gave no gap](bug-reset-without-gap.md)
- [A cursor of another key skipped sales](bug-cursor-of-another-key.md)
- [A new key was answered before it was on disk](bug-key-answered-before-sync.md)
- [A stream ended at expired though the chain replaced the payment](bug-expired-never-replaced.md)
- [A snapshot hid sales with no gap](bug-snapshot-hid-sales.md)
- [The wrong answers that the records admitted](bug-admitted-wrong-answers.md)
- [Beyond two million missed payments, gaps were false](bug-gaps-beyond-two-million.md)
- [They were still false on a short disk](bug-gaps-on-a-short-disk.md)
- [A wallet was judged by the first blocks of a new branch](bug-unfunded-within-a-branch.md)
- [A full disk gave a gap for a sale that a peer held](bug-gap-on-a-full-disk.md)
- [A sale behind thousands of gaps was fetched late](bug-old-gap-filled-late.md)
- [A peer that paid for a steady flow put off a gap without end](bug-paid-flow-put-off-a-gap.md)
- [A flood to one shop cost the others their events](bug-flood-took-others-events.md)
- [After a crash, an expired sale stayed `replaced`](bug-crash-kept-replacement.md)
- [An old block that passed for the newest hid a gap](bug-old-block-hid-a-gap.md)
- [A snapshot that left out a sale made it `replaced`](bug-snapshot-left-out-an-id.md)
- [A fork inside a snapshot kept a dropped sale `confirmed`](bug-fork-inside-a-snapshot.md)
- [An old payment that was made was called `replaced`, and the wallet paid again](bug-old-payment-called-replaced.md)
- [An upgrade called a paid sale `replaced`](bug-upgrade-replaced-a-sale.md)
- [A crash after a rollback hid a gap](bug-crash-hid-a-fork.md)
- [An upgrade hid a long absence](bug-upgrade-hid-an-absence.md)
- [A fork inside a recent snapshot could not be followed](bug-snapshot-lost-its-base.md)
- [After a reset, an expired sale stayed `replaced`](bug-reset-kept-a-replacement.md)
- [At the normal load, no snapshot was small enough](bug-snapshot-too-large.md)
- [A restart hid a sale that a snapshot had left out](bug-spare-ids-forgotten.md)
- [A block on the minute, and a restart, turned a confirmed sale into `replaced`](bug-block-on-the-minute.md)
- [The clients called a confirmed sale not paid](bug-wait-took-expired-as-final.md)
- [The example shops shipped on a confirmation from before a reset](bug-shop-shipped-after-a-reset.md)
- [Without hashes, the block at a snapshot's height was refused](bug-repeat-after-a-snapshot.md)
- [Closed streams kept readers out](bug-closed-streams-kept-places.md)
- [The simulator could take any amount of memory to score a run](bug-estimator-without-a-budget.md)
- [A flooder with large payments stopped the simulator](bug-flooder-overfills-a-frame.md)
- [A node could die with nothing in its log](bug-silent-deaths.md)
- [A wallet of the demo could skip a nonce](bug-demo-wallet-skips-a-nonce.md)
- [A clock that stayed ahead took acknowledged payments with the pool](bug-fast-clock-emptied-the-pool.md)
- [A dropped payment that was then confirmed became a gap](bug-dropped-sale-was-a-gap.md)
- [A nonce with a stem and a rival was counted twice](bug-nonce-counted-twice.md)
- [An honest payment waited a minute behind a cheat's declined spends](bug-forgotten-beyond-the-quota.md)
- [A fresh payment waited 20 s behind a backlog](bug-fresh-behind-a-backlog.md)
- [A returning home node filled its upload with lists of its own pool](bug-lists-fill-the-upload.md)
- [Payments that missed a pusher's slices got it demoted](bug-ground-slices.md)
- [One damaged byte in the pool kept a node from starting](bug-damaged-pool-stops-the-start.md)
- [A node's memory followed an attacker's rate](bug-memory-follows-an-attackers-rate.md)
- [An own payment could turn from `confirmed` to `replaced`](bug-forgotten-own-confirmation.md)
- [Faults of the store that are left open](bug-left-open-in-the-store.md)
- [A second restart forgot a missed payment](bug-lost-sale-forgotten.md)
- [A rival stayed replaced after its block was dropped](bug-rival-stayed-replaced.md)
- [An expired sale stayed `replaced` after its block was dropped](bug-expired-stayed-replaced.md)
- [A very late block gave neither `confirmed` nor a gap](bug-very-late-block.md)
- [A shop shipped beside a rival that had stopped at its peers](bug-rivals-that-stop-at-the-peers.md)
- [An honest sale's count stuck at 9,999 ms](bug-count-stuck-at-9999.md)
- [A payment counted as its own rival](bug-own-rival.md)
- [A new account's rival was never heard](bug-rival-of-a-new-account.md)
- [An honest payment was taken for one that had expired](bug-shared-spend-tags.md)
- [A node that started during a cut watched on one peer of seven](bug-watching-on-one-peer.md)
- [A node that restarted at a heal refused valid payments](bug-restart-in-a-rush.md)
- [A stranger's replay of old payments got wallets refused](bug-replay-refuses-wallets.md)
- [senders-deadline](bug-senders-deadline.md): a sender's waits were not counted against one deadline
- [own-upload](bug-own-upload.md): wallets were not refused on a full upload, and second copies kept it full
- [The judge left out senders whose own node went down](bug-judge-left-out-senders.md)
- [One outbound peer filled a slow line for a minute](bug-flooder-on-a-slow-line.md)
- [A dropped flooder left seconds of junk in a slow line's queue](bug-flooder-left-a-queue.md)
- [The limit on TCP's window starved far links](bug-window-starved-far-links.md)
- [A liar could aim a lone node's dials at one victim](bug-fallbacks-aimed-at-a-victim.md)
- [A fast clock still took acknowledged payments in five ways](bug-holes-in-the-reserve.md)
- [The outbox could fill the disk that the pool had left free](bug-outbox-fills-the-disk.md)
- [An own payment in its payer's dropped range never left](bug-shelved-in-a-dropped-range.md)
- [A count reached back past a moment at which it was 0](bug-count-that-reached-back.md)
- [A sender's ration of launches had no end, and two peers could impose it](bug-endless-ration.md)
- [A frozen sender tried again too soon, or never](bug-frozen-sender.md)
- [A relay whose disk lagged swallowed every stem](bug-lagging-relay.md)
- [Two ways in which a doubt got lost](bug-lost-doubts.md)
- [A quiet first hop made a sender try a third](bug-quiet-hop-brought-a-third.md)
- [An honest peer was blamed for a debt that was no fault of its own](bug-blamed-for-a-blameless-debt.md)
- [A fast clock had the same expired payments fetched again and again](bug-expired-fetched-again.md)
- [Confirmed payments could fill the disk that the pool had left free](bug-confirmed-fill-the-disk.md)
- [A node said `ready` as soon as a block made room](bug-ready-as-room-appears.md)
- [A stranger could cause work that no budget paid for](bug-unpaid-work.md)
- [Strangers kept a restarted node out of full public nodes](bug-no-place-for-a-returning-peer.md)
- [Silent strangers kept the first node of a network from being `ready`](bug-silent-strangers.md)
- [Attacks that had only been admitted](bug-admitted-attacks.md)
- [A node that was refused ended up with spies](bug-refused-dialler-ends-with-spies.md)
- [A spy on a stem could trace it back to its sender](bug-replay-on-the-stem.md)
- [The test of the source probe failed on a busy machine](bug-source-probe-test.md)
- [A cheat held a home node's honest peers in debt](bug-held-in-debt.md)
- [A public sender tried a second first hop too soon](bug-impatient-public-sender.md)
- [A public sender gave up before its second hop did](bug-impatient-with-a-second-hop.md)
- [Restarts name senders](bug-restarts-name-senders.md)
- [A sender that can't see its payment return](bug-blind-sender.md)
- [A sender with a full pool repeated its stems](bug-full-sender-repeats.md)
- [A payment that a block listed first left with no stem](bug-confirmed-without-a-stem.md)
- [The leaks that the records admitted](bug-admitted-leaks.md)
- [A clock that was put right froze a full node](bug-reload-in-one-step.md)
- [What is left open](bug-left-open.md)
- [A test of silent peers failed one time in twelve](bug-silent-peers-test.md)
- [A sender handed a peer the same payment twice](bug-handed-over-twice.md)
- [The test of a spike blamed nodes for refusals during an overload](bug-spike-test.md)
- [Payments through Tor were late while recipients were away](bug-tor-recipients-away.md)
- [A node behind Tor refused wallets that used many keys](bug-tor-refused-new-keys.md)
- [A wrong clock still took acknowledged payments in four ways](bug-wrong-clock-took-own-payments.md)
- [A disk that lost the outbox's last write lost payments in silence](bug-lost-last-batch.md)
- [A clock that stayed ahead closed the pool for an hour](bug-fast-clock-closed-the-pool.md)
- [A repair of the pool trusted the clock, and overlooked lost segments](bug-repair-trusted-the-clock.md)
- [One block under a fast clock kept all later ones on disk](bug-block-from-the-future.md)
- [After a restart, a pool refused spends that it had never held](bug-dropped-ids-forgotten.md)
- [An exception in a timer ended the process](bug-exception-in-a-timer.md)
- [The judge excused more than the promises do](bug-judge-excused-too-much.md)
- [A stranger could keep a new sender behind Tor to its seeds](bug-short-answers-kept-a-sender-to-its-seeds.md)
- [A node noticed too late that its peers were gone](bug-outage-noticed-late.md)
- [A wiped node whose seed was away](bug-wiped-without-a-seed.md)
- [A seed that lost power in mid-answer is taken for busy](bug-seed-taken-for-busy.md)
- [A swallowed burst was launched too slowly](bug-swallowed-burst.md)
- [A returning public node was dropped for spam](bug-backlog-pushed-as-news.md)
- [A public node on a slow upload made thousands of payments late](bug-public-node-on-a-slow-upload.md)
- [Three faults in a row could pass for damage, and stop a node](bug-mark-after-a-failed-sync.md)
- [A sender's return made an old payment due in ten seconds](bug-old-payment-timed-as-new.md)
- [A warning stopped at peers that had mixed reasons, or were far away](bug-mixed-reasons.md)
- [A cheat with many accounts parted a shop from an honest peer](bug-doubts-part-honest-peers.md)
- [Free windows of doubts ran out at home](bug-free-windows-ran-out.md)
- [Peers' clocks kept an honest sale's count at 0](bug-peers-clocks-stop-a-count.md)
- [Payments were late at a node whose chain's software started late](bug-late-chain.md)
- [Payments are late after a pause, a shortage of CPU or heavy loss](bug-late-after-pauses-and-loss.md)
- [A payment that is due in ten seconds waits in a backlog](bug-due-payment-in-a-backlog.md)
- [A sender's own backlog gets its wallets refused](bug-own-backlog.md)
- [A home sender's payments are late in a spike that its line can't carry](bug-thin-sender-in-a-spike.md)
- [Payments are late when half of the public nodes call them expired](bug-late-between-wrong-clocks.md)
- [A shop saw sales late after an absence of seven minutes](bug-sales-late-after-a-long-absence.md)
- [A repeat is called unfunded at a node that is a block behind](bug-repeat-called-unfunded.md)
- [A node stayed with peers that all lacked a ledger](bug-peers-without-a-ledger.md)
- [Older nodes shunned a node that had no ledger](bug-longer-status.md)
- [Peers with a ledger were thrown out for the ones that they had replaced](bug-replaced-peer-came-back.md)
- [A new node replaces an honest peer that it no longer needs to](bug-replaced-on-an-old-count.md)
- [An old ledger held honest payers to a cap that they had not reached](bug-cap-of-an-old-ledger.md)
- [A payment that was over the cap waits for a paused node's late chain](bug-surplus-waits-for-a-late-chain.md)
- [The judge missed entries that a wipe took from a pool](bug-judge-missed-unsynced-entries.md)
- [The outside checker held a lagging ledger to the strict cap](bug-checker-held-a-lagging-ledger-to-the-cap.md)
- [The archive slowed a start, and let repeats take too much](bug-faults-of-the-archive.md)
- [A slow disk refused wallets once a minute](bug-slow-change-of-archive-files.md)
- [A rewrite of the outbox refused wallets on a slow disk](bug-slow-rewrite-of-the-outbox.md)
- [A withholder kept a node from asking its inbound peers](bug-inbound-peers-never-asked.md)
- [A new link was offered a payment twice](bug-offered-twice.md)
- [A sender with a closed pool did not send again to a peer that had lost its disk](bug-word-outlived-its-link.md)
- [A short partition made a public node throttle itself](bug-outage-taken-for-a-queue.md)
- [Retries and probes kept a slow Tor clogged for ever](bug-retries-kept-a-slow-tor-clogged.md)
- [A Tor that was merely slow was taken for a queue](bug-slow-tor-taken-for-a-queue.md)
- [A slow Tor held back repeats that cost it no circuit](bug-slow-tor-held-back-repeats.md)
- [Payments through Tor were late well after a slow spell](bug-tor-late-after-a-slow-spell.md)
- [Some payments through Tor kept to too few routes](bug-tor-keys-kept-too-few-routes.md)
- [A payment through Tor was late if it overtook the block that funds it](bug-tor-overtook-the-funding-block.md)
- [A lying seed and a round of bad exits chose nearly all of a sender's recipients](bug-two-liars-filled-the-list.md)
- [Dead addresses kept a node in a tiny network from watching](bug-dead-addresses-stop-watching.md)
- [Public nodes with fast uploads throttled themselves, and each other](bug-limits-that-spread.md)
- [A longer route made a thin public node flood its line again](bug-distance-lifted-a-limit.md)
- [Longer routes made a network throttle itself until it collapsed](bug-longer-routes.md)
- [A thin upload got no limit, or lost one that was working](bug-thin-upload-lost-its-limit.md)
- [Peers that keep changing their delay make payments late](bug-peers-vary-their-delay.md)
- [A sale that was covered late was not counted](bug-count-behind-a-cap.md)
- [Expired decoys at a slow node kept two rivals covered](bug-decoys-at-a-slow-node.md)
- [A slow node between two parts hides a rival](bug-slow-node-hides-a-rival.md)
- [One hostile peer could silence a doubt from far away](bug-far-doubt-paused.md)
- [A whole round between two nodes' blocks began honest counts again](bug-whole-round-restarts-a-count.md)
- [Home nodes dropped honest peers as flooders](bug-honest-flooders.md)
- [Hostile peers delay payments on thin lines with deep queues](bug-hostile-peers-on-thin-lines.md)
- [Two peers that echoed made a busy wallet's payments late](bug-echo-of-a-busy-wallet.md)
- [The list that undoes an echo stalled when several honest peers shared the work](bug-echo-list-stalled.md)
- [One name without an answer kept a node from all its named peers](bug-dead-name.md)
- [A full disk hid a confirmed sale](bug-full-disk-hid-a-sale.md)
- [A fork from an old block hid a gap](bug-fork-from-an-old-block.md)
- [A sale stayed replaced when a snapshot dropped its rival's block](bug-replaced-through-a-snapshot.md)
- [A pool takes a third spend beside a rival that it only shows](bug-third-spend-beside-a-shown-rival.md)
- [A wallet was told of a conflict that did not exist](bug-dropped-range-was-a-conflict.md)
- [A reader of the pool missed entries in silence](bug-reader-stepped-over-entries.md)
- [A fast clock vouched for itself, and closed the pool](bug-fast-clock-vouched-for-itself.md)
- [A sale that the pool had lost stayed covered](bug-lost-entry-stayed-covered.md)
- [A wrong clock made a node give up sales that it had missed](bug-wrong-clock-gave-up-missed-sales.md)
- [An older node called a sound folder damaged](bug-format-number.md)
- [A data folder that the operator had made stayed open to others](bug-folder-mode.md)
- [The advice for a lost folder hid sales](bug-advice-hid-sales.md)
- [A home node that returned to a nearly full line dropped honest peers](bug-return-to-a-full-line.md)
- [A node that had been paused refused the payments that it was checking](bug-refused-after-a-pause.md)
- [A freeze during a reorganisation refused a waiting wallet](bug-frozen-in-a-reorganisation.md)
- [The last checks for late payments and needless refusals](late-checks.md), and a block that the simulator gave too soon
- [The lab took a scenario in which nobody could pay](bug-scenario-without-senders.md)
- [A lower snapshot turned a paid sale into a replaced one](bug-lower-snapshot.md)
- [Payments from a fast clock held up a node's valid ones](bug-far-dated-held-up-valid.md)
- [A node with a round trip of over a second could make no link](bug-far-node-never-linked.md)
- [An underpaid payment was called covered](bug-underpaid-was-covered.md)
- [A reset of the ledger during an upgrade gave no gap](bug-reset-during-an-upgrade.md)
- [A live sale stayed expired after a fast clock was put right](bug-expired-outlasted-a-fast-clock.md)
- [A large batch never got through a slow link](bug-batch-on-a-slow-link.md)
- [A payment that was set aside and dropped never spreads again](bug-dropped-never-returns.md)
- [A slow spell overruns a Tor that is near its limit](bug-slow-spell-near-the-limit.md)
- [A public node that is cut off alone lacks its own payments](bug-alone-without-its-own.md)
- [A wallet paid twice when it mixed two views of the chain](bug-wallet-mixed-two-views.md)
- [A repeat of a confirmed payment was charged twice](bug-confirmed-charged-twice.md)
- [An upgrade left a shop's folder that neither version would open](bug-upgrade-stranded-a-folder.md)
- [A peer could multiply the search for own payments](bug-timed-search.md)
- [A confirmed own payment turned `replaced` after a crash and a spike](bug-replaced-after-a-spike.md)
- [A snapshot just after a sleep turned a paid sale into a replaced one](bug-replaced-after-a-sleep.md)
- [A payment went from `confirmed` back to `expired`, with no fork](bug-confirmed-went-back-to-expired.md)
- [A restart turned old confirmed sales into `expired`](bug-confirmed-expired-after-restart.md)
- [Just after a start, expired payments still counted against their payers](bug-expired-spends-counted.md)
- [An own payment was `seen` at a node with no peers](bug-seen-with-no-peer.md)
- [A peer that liars surround stops a shop's count](bug-fooled-peer-stops-a-count.md)
- [Senders that use Tor overfill small pools](bug-tor-senders-overfill-small-pools.md)
- [A quiet stream was never told of a sale that the clock had hidden](bug-quiet-stream-never-told.md)
- [An unfunded payment was acknowledged just after a fork](bug-reopened-stem-not-charged.md)
- [A huge height made a node loop for ever](bug-huge-height.md)
- [The second half of a snapshot replaced a paid sale](bug-replaced-by-a-split-snapshot.md)
- [A fork after a reset of the ledger hid a sale with no gap](bug-fork-after-a-reset.md)
- [A slow clock let a snapshot replace a paid sale](bug-replaced-under-a-slow-clock.md)
- [A pool that a fast clock had closed gave wrong answers](bug-wrong-answers-of-a-closed-pool.md)
- [A sale that the pool had lost was never called replaced](bug-lost-sale-never-replaced.md)
- [Every block of a slow chain counted as overdue](bug-slow-chain-always-overdue.md)
- [After a suspend, payments through a proxy were not sent again](bug-timers-slept-on.md)
- [A snapshot of one block turned a paid sale into a replaced one](bug-snapshot-of-one-block.md)
- [The outside check's chain sometimes never reorganised](bug-run-without-a-fork.md)
- [Without hashes, the block that a snapshot of one block stood for was refused](bug-repeat-after-a-snapshot-of-one-block.md)
- [A closed pool gave a gap for a sale that it had declined before its block](bug-closed-pool-never-asked-again.md)
- [An own payment stayed replaced after a fork had freed its nonce](bug-replaced-outlasted-a-fork.md)
- [An upgrade took back a true replacement](bug-upgrade-took-back-replaced.md)
- [The second half of a snapshot took back a true replacement](bug-split-snapshot-took-back-replaced.md)
- [The second half of a snapshot can be a needless gap](bug-gap-at-a-second-half.md)
- [The wallets paid twice when they had forgotten an earlier attempt](bug-wallet-forgot-an-attempt.md)
- [After a crash, `--data` led to another node](bug-stale-api-address.md)
- [A block that the chain had given up undid a later fork](bug-abandoned-block.md)
- [`wallet watch` skipped payments after its node's folder was lost](bug-watch-after-a-wipe.md)
- [A slow stop, and four other finds in running a node](bug-last-finds-in-operation.md)
- [A fork and a restart can take back a true replacement](bug-fork-lost-a-late-proof.md)
- [A fork that drops a snapshot can turn an old sale from `confirmed` to `expired`](bug-dropped-snapshot-unconfirmed.md)
- [Under Node.js 18, the TypeScript client could hang on a dead connection](bug-abort-lost-in-node-18.md)
