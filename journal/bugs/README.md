# Bugs

Each page says how a bug showed, its cause, its fix with what that cost, and the test that holds it. They are grouped by their main cause.
A page describes the code of its day. [Known issues](../../docs/known-issues.md) lists the bugs that are still open.

## A snapshot did not say what it covered

- [The last part of a snapshot passed for the whole after a wipe](lost-part-went-unnoticed.md)
- [Two guides promised what the node does not do](guides-promised-a-correction-and-a-gap.md)
- [A lookup gave a forgotten snapshot's height as its block's](forgotten-snapshot-gave-its-height.md)
- [A snapshot hid sales with no gap](snapshot-hid-sales.md)
- [A paid payment that came after its snapshot was plainly `expired`](latecomer-was-plainly-expired.md)
- [A snapshot that left out a sale made it `replaced`](snapshot-left-out-an-id.md)
- [A fork inside a recent snapshot could not be followed](snapshot-lost-its-base.md)
- [A snapshot of one block turned a paid sale into a replaced one](snapshot-of-one-block.md)
- [At the normal load, no snapshot was small enough](snapshot-too-large.md)
- [A restart hid a sale that a snapshot had left out](spare-ids-forgotten.md)
- [An old block that passed for the newest hid a gap](old-block-hid-a-gap.md)
- [An old payment that was made was called `replaced`, and the wallet paid again](old-payment-called-replaced.md)
- [Without hashes, the block at a snapshot's height was refused](repeat-after-a-snapshot.md)
- [Without hashes, the block that a snapshot of one block stood for was refused](repeat-after-a-snapshot-of-one-block.md)
- [A snapshot just after a sleep turned a paid sale into a replaced one](replaced-after-a-sleep.md)
- [The second half of a snapshot replaced a paid sale](replaced-by-a-split-snapshot.md)
- [A slow clock let a snapshot replace a paid sale](replaced-under-a-slow-clock.md)
- [The second half of a snapshot took back a true replacement](split-snapshot-took-back-replaced.md)
- [The second half of a snapshot can be a needless gap](gap-at-a-second-half.md)
- [A fork from an old block hid a gap](fork-from-an-old-block.md)
- [A fork after a reset of the ledger hid a sale with no gap](fork-after-a-reset.md)
- [A fork inside a snapshot kept a dropped sale `confirmed`](fork-inside-a-snapshot.md)
- [A crash after a rollback hid a gap](crash-hid-a-fork.md)
- [A snapshot's part got `204` and was not kept](part-of-a-known-block-dropped.md)
- [A node took a snapshot that it could not place](snapshot-on-an-unknown-parent.md)
- [A snapshot that built on nothing mended nothing](snapshot-from-zeros-was-a-repeat.md)
- [A snapshot from zeros got `409` at any node that had run for 80 minutes](zeros-on-an-old-ledger.md)
- [A snapshot from zeros with no hash was laid over the old ledger](zeros-without-a-hash.md)
- [An entry was called `replaced` once an incomplete snapshot was forgotten](snapshot-forgotten-before-its-entry.md)
- [A fork replaced a sale that a forgotten snapshot had spent](fork-replaced-after-a-forgotten-snapshot.md)
- [A snapshot and a power cut gave a needless gap](gap-after-a-snapshot-and-a-power-cut.md)
- [The parts of a wrong snapshot join the one that replaces it](old-parts-join-a-new-snapshot.md)

## A fork or a reset of the ledger was undone only in part

- [Dropping a snapshot unconfirmed a sale of an earlier block](dropped-snapshot.md)
- [A fork that drops a snapshot can turn an old sale from `confirmed` to `expired`](dropped-snapshot-unconfirmed.md)
- [A lower snapshot turned a paid sale into a replaced one](lower-snapshot.md)
- [A sale stayed replaced when a snapshot dropped its rival's block](replaced-through-a-snapshot.md)
- [An own payment stayed replaced after a fork had freed its nonce](replaced-outlasted-a-fork.md)
- [A rival stayed replaced after its block was dropped](rival-stayed-replaced.md)
- [An expired sale stayed `replaced` after its block was dropped](expired-stayed-replaced.md)
- [A fork and a restart can take back a true replacement](fork-lost-a-late-proof.md)
- [A block that the chain had given up undid a later fork](abandoned-block.md)
- [An unfunded payment was acknowledged just after a fork](reopened-stem-not-charged.md)
- [A reset of the ledger dropped open payments](ledger-reset-dropped-payments.md)
- [After a reset, an expired sale stayed `replaced`](reset-kept-a-replacement.md)
- [A reset of the ledger called old sales expired](reset-unsettled-old-sales.md)
- [A reset of the ledger gave no gap](reset-without-gap.md)
- [A freeze during a reorganisation refused a waiting wallet](frozen-in-a-reorganisation.md)
- [After a reset, an old confirmation stood in the way of the new ledger](confirmed-again-after-a-reset.md)
- [A post that was given up dropped the block that had overtaken it](abandoned-post-in-the-listen-queue.md)
- [A sale's last `confirmed` named a dropped block](confirmed-named-a-dropped-block.md)
- [A dropped block's note hid the gap for a forgotten sale](dropped-block-hid-a-gap.md)
- [A fork inside the first snapshot made the pool drop funded sales](fork-dropped-funded-sales.md)
- [A fork made a restart report gaps for payments that the node had](fork-forgot-late-arrivals.md)
- [So did a fork of a block whose payments had expired](fork-forgot-expired-payments.md)
- [After a reset of the ledger, own payments stayed `relaying`](relaying-after-a-reset.md)

## A payment's state was put together from several places

- [A payment that was made was called `expired`](expired-without-proof.md)
- [A node relied on accounts that show no spends](accounts-that-show-no-spends.md)
- [After a crash, a dropped sale stayed confirmed](crash-kept-confirmation.md)
- [After a crash, an expired sale stayed `replaced`](crash-kept-replacement.md)
- [A crash turned a confirmed sale into a replaced one](crash-replaced-sale.md)
- [A flood made the node forget a confirmed sale](flood-forgot-confirmation.md)
- [An own payment could turn from `confirmed` to `replaced`](forgotten-own-confirmation.md)
- [A payment went from `confirmed` back to `expired`, with no fork](confirmed-went-back-to-expired.md)
- [A restart turned old confirmed sales into `expired`](confirmed-expired-after-restart.md)
- [A confirmed own payment turned `replaced` after a crash and a spike](replaced-after-a-spike.md)
- [A block on the minute, and a restart, turned a confirmed sale into `replaced`](block-on-the-minute.md)
- [A stream ended at expired though the chain replaced the payment](expired-never-replaced.md)
- [A sale that the pool had lost was never called replaced](lost-sale-never-replaced.md)
- [A sale that the pool had lost stayed covered](lost-entry-stayed-covered.md)
- [An own payment was `seen` at a node with no peers](seen-with-no-peer.md)
- [A very late block gave neither `confirmed` nor a gap](very-late-block.md)
- [A payment that was being saved was called unknown](saving-was-unknown.md)
- [The wrong answers that the records admitted](admitted-wrong-answers.md)
- [A repeat of a confirmed payment was charged twice](confirmed-charged-twice.md)
- [A busy node forgot acknowledged payments a minute after their expiry](busy-node-forgot-what-had-expired.md)
- [A gateway refused for good what it had acknowledged](gateway-took-back-its-202.md)
- [A guest's payment was unknown, and then `seen` by nobody](guests-payment-had-no-state.md)
- [A gateway that had been cut off told its payees of no gap](gateway-missed-a-payment-in-silence.md)
- [An own payment was `seen` once its record was given up](seen-once-its-record-was-given-up.md)
- [A node's own API took back the `202` of its gateway](own-api-took-back-its-gateways-202.md)

## One wrong clock decided what had expired

- [A replaced payment is unknown after a kill and a boot with a fast clock](replaced-payment-unknown-after-a-fast-boot.md)
- [A node with an empty pool forgot that its time was in doubt](empty-pool-forgot-the-doubt.md)
- [A kill just after a block put the time in doubt again](kill-lost-the-chains-time.md)
- [A gateway named its wrong clock's minute](gateway-named-its-wall-clock.md)
- [A clock that stayed ahead closed the pool for an hour](fast-clock-closed-the-pool.md)
- [A clock that stayed ahead took acknowledged payments with the pool](fast-clock-emptied-the-pool.md)
- [A fast clock made the outbox give up payments early](fast-clock-shortened-the-outbox.md)
- [A fast clock vouched for itself, and closed the pool](fast-clock-vouched-for-itself.md)
- [One start with a fast clock deleted proxied payments](fast-clock-wiped-proxied-outbox.md)
- [A fast clock still took acknowledged payments in five ways](holes-in-the-reserve.md)
- [A wrong clock made a node give up sales that it had missed](wrong-clock-gave-up-missed-sales.md)
- [A wrong clock still took acknowledged payments in four ways](wrong-clock-took-own-payments.md)
- [A pool that a fast clock had closed gave wrong answers](wrong-answers-of-a-closed-pool.md)
- [One block under a fast clock kept all later ones on disk](block-from-the-future.md)
- [A fast clock had the same expired payments fetched again and again](expired-fetched-again.md)
- [A live sale stayed expired after a fast clock was put right](expired-outlasted-a-fast-clock.md)
- [Just after a start, expired payments still counted against their payers](expired-spends-counted.md)
- [Payments from a fast clock held up a node's valid ones](far-dated-held-up-valid.md)
- [Payments are late when half of the public nodes call them expired](late-between-wrong-clocks.md)
- [A reader of the pool missed entries in silence](reader-stepped-over-entries.md)
- [A quiet stream was never told of a sale that the clock had hidden](quiet-stream-never-told.md)
- [A clock that was put right froze a full node](reload-in-one-step.md)
- [A repair of the pool trusted the clock, and overlooked lost segments](repair-trusted-the-clock.md)
- [After a sleep, expired payments kept the pool full](sleep-taken-for-a-leap.md)
- [After a suspend, payments through a proxy were not sent again](timers-slept-on.md)
- [An expired payment was delivered and forwarded](expired-stem.md)
- [Expired own payments blocked their payers](expired-outbox-blocked-payers.md)
- [Blocks without a time left a node with one clock](undated-blocks.md)
- [After a start, a node acted on a time that nothing bore out](time-that-nothing-bore-out.md)
- [Just after a fast clock was put back, a node still went by it](answers-just-after-a-clock-went-back.md)
- [The judge held a shop's gap against a clock that its node did not go by](judge-went-by-an-overruled-clock.md)
- [A shop's count ran while the evidence against it was queued](queued-evidence.md)
- [Decoys that no shop held kept a rival's evidence back](decoys-that-no-shop-holds.md)
- [A node that booted with a wrong clock was as good as a partition](booted-node-was-a-partition.md)
- [A node that lacked blocks kept a sale and its rival apart](blockless-node-between-rivals.md)
- [Lying peers had more say in the time than one honest peer could undo](liars-time-outlasted-them.md)
- [A node in doubt used its peers' time in some places only](peers-time-was-half-used.md)
- [A node in doubt of the time gave four wrong answers](wrong-answers-by-the-peers-time.md)
- [Entries showed over a second after their `at_ms`](entries-shown-late.md)
- [Shops' smaller bugs and old leads](left-open-for-shops.md)
- [A test of forgotten sales outran the cleaning of the log](test-outran-the-cleaning.md)
- [Full pools between two rivals were as good as a partition](full-pools-between-rivals.md)
- [An outbox file whose first write was torn stayed for ever](torn-outbox-file-stayed.md)
- [`best` and `covered` went by an old time](answers-by-an-old-time.md)
- [A start under a slightly fast clock deleted an entry early](slightly-fast-start-deleted-early.md)
- [A shop's stream said `seen` twice after the pool was removed](sale-seen-twice-after-a-refill.md)
- [One payment under a fast clock blocked a light wallet](fast-clock-blocked-a-light-wallet.md)

## A node judged by an old or missing ledger

- [A gateway that got no blocks hid a payment, with no gap](gateway-without-blocks-hid-a-payment.md)
- [A payer's higher nonces used up its balance, and the lowest was refused](payer-stuck-behind-higher-nonces.md)
- [A half-sent block left the node `watching`](stalled-post-left-ledger-current.md)
- [A node that was a block behind called a funded payer `unfunded`](unfunded-a-block-behind.md)
- [A node with no ledger said `ready`](ready-without-a-ledger.md)
- [A wallet was judged by the balance at a fork](unfunded-at-the-fork.md)
- [A funded payment was refused as `unfunded`](unfunded-before-review.md)
- [A wallet was judged by the first blocks of a new branch](unfunded-within-a-branch.md)
- [A repeat is called unfunded at a node that is a block behind](repeat-called-unfunded.md)
- [An old ledger held honest payers to a cap that they had not reached](cap-of-an-old-ledger.md)
- [Payments were late at a node whose chain's software started late](late-chain.md)
- [A node stayed with peers that all lacked a ledger](peers-without-a-ledger.md)
- [Peers with a ledger were thrown out for the ones that they had replaced](replaced-peer-came-back.md)
- [A new node replaces an honest peer that it no longer needs to](replaced-on-an-old-count.md)
- [A payment that was over the cap waited for a paused node's late chain](surplus-waits-for-a-late-chain.md)
- [Every block of a slow chain counted as overdue](slow-chain-always-overdue.md)
- [A refused block left the ledger current](refused-block-left-ledger-current.md)

## A rival did not reach the shop

- [A shop shipped beside a rival that had stopped at its peers](rivals-that-stop-at-the-peers.md)
- [A new account's rival was never heard](rival-of-a-new-account.md)
- [Expired decoys at a slow node kept two rivals covered](decoys-at-a-slow-node.md)
- [A slow node between two parts hides a rival](slow-node-hides-a-rival.md)
- [One hostile peer could silence a doubt from far away](far-doubt-paused.md)
- [Two ways in which a doubt got lost](lost-doubts.md)
- [A warning stopped at peers that had mixed reasons, or were far away](mixed-reasons.md)
- [A pool takes a third spend beside a rival that it only shows](third-spend-beside-a-shown-rival.md)
- [A node miscounted a nonce's spends, and turned confirmed payments away](counting-a-nonces-spends.md)
- [What 40,000 fresh seeds of the shops' swarms found](shop-swarms-on-fresh-seeds.md)
- [A node that started during a cut watched on one peer of seven](watching-on-one-peer.md)
- [A count reached back past a moment at which it was 0](count-that-reached-back.md)
- [An underpaid payment was called covered](underpaid-was-covered.md)
- [`/v1/pool?payee=` does not list a rival that came first](earlier-rival-is-not-listed.md)
- [`wallet watch` gave no alert for a rival that came first](watch-missed-an-earlier-rival.md)

## An honest sale was doubted

- [A sale that was covered late was not counted](count-behind-a-cap.md)
- [An honest sale's count stuck at 9,999 ms](count-stuck-at-9999.md)
- [A payment counted as its own rival](own-rival.md)
- [A cheat with many accounts parted a shop from an honest peer](doubts-part-honest-peers.md)
- [A peer that liars surround stops a shop's count](fooled-peer-stops-a-count.md)
- [Free windows of doubts ran out at home](free-windows-ran-out.md)
- [Peers' clocks kept an honest sale's count at 0](peers-clocks-stop-a-count.md)
- [A whole round between two nodes' blocks began honest counts again](whole-round-restarts-a-count.md)
- [Dead addresses kept a node in a tiny network from watching](dead-addresses-stop-watching.md)

## The search for missed sales gave up too soon, or too late

- [A late block was a gap, though the node had had its payments](gap-for-an-expired-payment.md)
- [A sale that turned up after its gap was never shown](sale-after-gap.md)
- [A stranger put off a gap for as long as it liked](stranger-put-off-gap.md)
- [A timeout decided whether there was a gap](gap-from-a-timeout.md)
- [A very slow holder was dropped in the middle of every answer](slow-holder-seemed-dead.md)
- [Gaps were late on a far line](gaps-late-on-a-far-line.md)
- [Strangers that came and went used up a gap's time](strangers-used-up-a-gaps-time.md)
- [A peer that paid for a steady flow put off a gap without end](paid-flow-put-off-a-gap.md)
- [Beyond two million missed payments, gaps were false](gaps-beyond-two-million.md)
- [They were still false on a short disk](gaps-on-a-short-disk.md)
- [A full disk gave a gap for a sale that a peer held](gap-on-a-full-disk.md)
- [A sale behind thousands of gaps was fetched late](old-gap-filled-late.md)
- [A dropped payment that was then confirmed became a gap](dropped-sale-was-a-gap.md)
- [A second restart forgot a missed payment](lost-sale-forgotten.md)
- [A closed pool gave a gap for a sale that it had declined before its block](closed-pool-never-asked-again.md)
- [A shop saw sales late after an absence of seven minutes](sales-late-after-a-long-absence.md)
- [A withholder kept a node from asking its inbound peers](inbound-peers-never-asked.md)
- [One late answer stopped the search for missed payments at a full pool](old-delay-stopped-the-gaps.md)

## A pool miscounted or forgot what it had declined or set aside

- [`/v1/pool` left out entries in silence](pool-left-out-in-silence.md)
- [A declined payment was never asked of the only peer that held it](declined-and-never-asked-again.md)
- [An honest payment waited a minute behind a cheat's declined spends](forgotten-beyond-the-quota.md)
- [After a restart, a pool refused spends that it had never held](dropped-ids-forgotten.md)
- [A payment that was set aside and dropped never spreads again](dropped-never-returns.md)
- [A wallet was told of a conflict that did not exist](dropped-range-was-a-conflict.md)
- [An acknowledged payment was dropped with the spam](repeat-then-dropped.md)
- [Own payments beyond the shelf were given up](shelf-gave-up-payments.md)
- [An own payment in its payer's dropped range never left](shelved-in-a-dropped-range.md)
- [A nonce with a stem and a rival was counted twice](nonce-counted-twice.md)
- [An honest payment was taken for one that had expired](shared-spend-tags.md)
- [A node's memory followed an attacker's rate](memory-follows-an-attackers-rate.md)
- [`best` left out all of a busy payer's payments](best-left-out-a-busy-payer.md)
- [A payer at its cap could not send the payment that would free it](payer-stuck-at-its-cap.md)

## The disk was full, slow or damaged

- [An own payment that the pool had lost was not sent again on a nearly full disk](lost-payment-waited-for-room.md)
- [A crash erased the rival for which a wallet had got `409`](conflict-with-an-unsynced-rival.md)
- [Confirmed payments could fill the disk that the pool had left free](confirmed-fill-the-disk.md)
- [Expired entries filled the disk](expired-entries-fill-the-disk.md)
- [The outbox could fill the disk that the pool had left free](outbox-fills-the-disk.md)
- [A full disk hid a confirmed sale](full-disk-hid-a-sale.md)
- [A node whose disk had filled never started again](full-disk-never-recovers.md)
- [A damaged outbox cost all its payments, or passed in silence](damaged-outbox.md)
- [One damaged byte in the pool kept a node from starting](damaged-pool-stops-the-start.md)
- [A disk that lost the outbox's last write lost payments in silence](lost-last-batch.md)
- [Three faults in a row could pass for damage, and stop a node](mark-after-a-failed-sync.md)
- [A node said `ready` after its disk had failed](ready-after-a-failed-disk.md)
- [A stalled disk froze the event loop](stalled-disk-freezes-the-node.md)
- [A slow disk refused wallets once a minute](slow-change-of-archive-files.md)
- [A rewrite of the outbox refused wallets on a slow disk](slow-rewrite-of-the-outbox.md)
- [The archive slowed a start, and let repeats take too much](faults-of-the-archive.md)
- [A slow disk told a shop that it was up to date](empty-page-on-a-slow-disk.md)
- [A new key was answered before it was on disk](key-answered-before-sync.md)
- [A relay whose disk lagged swallowed every stem](lagging-relay.md)
- [One unreadable sector stopped every start, even in a spare file](bad-sector-stopped-every-start.md)
- [Blocks and shops' events filled a short disk, and the node stopped](blocks-filled-the-disk.md)
- [After one gap, a busy shop's node never deleted a block again](busy-shop-kept-every-block.md)
- [With a key in many watches, an idle node rewrote its events without end](cleaning-never-ended.md)
- [Damage to both copies of a payment could go unreported](outbox-loss-was-silent.md)
- [Restarts deleted a shop's events far below the promised 256 MiB](restarts-deleted-events.md)
- [A rewrite filled a disk that had room, and no start succeeded](rewrites-filled-the-disk.md)
- [A power cut in the first start could leave a token of zeros](token-of-zeros.md)
- [One block with a wild `time` kept all later blocks on a busy chain](wild-time-kept-every-block.md)
- [The slowest disks raised no alert](slowest-disk-raised-no-alert.md)
- [A pool that had lost entries was closed for 70 minutes, or for good](damaged-pool-stayed-closed.md)
- [One damaged byte in the ledger or the events stopped every start](damage-stopped-every-start.md)
- [An old cursor passed after a start that could not write `epochs`](stale-epochs.md)
- [A sale that returned to the pool during a rollback was `seen` twice](seen-twice-in-a-rollback.md)
- [An own sale stayed `relaying` after the outbox was lost](own-sale-stayed-relaying.md)
- [An upgraded outbox did not note its branch](upgraded-outbox-had-no-branch.md)
- [A log that lacked a fork brought a `confirmed` back](log-that-lacked-a-fork.md)
- [An own payment was forgotten up to a minute early](forgotten-a-minute-early.md)
- [A snapshot's parts could stop a start, or keep every block out](parts-that-held-up-a-node.md)
- [Spares went in silence, and stayed away until a restart](spares-stayed-away.md)
- [A full disk gave a needless gap long after it had room again](notes-on-a-full-disk.md)
- [A bad sector cost the whole ledger, or all events and watches](damage-cost-the-whole-ledger.md)
- [After a forced reset and block 1, a stale snapshot was taken](stale-snapshot-after-a-reset.md)
- [A backup that was unpacked over the folder hung a stream, and hid a sale](backup-over-the-folder.md)
- [Wallets got no answer while the event loop waited for a read](stalled-read-left-wallets-waiting.md)
- [A shop's own events filled a short disk, and the node stopped at every start](sales-filled-a-short-disk.md)
- [A node with a short disk used up its allowance at every peer](short-disk-used-up-its-allowance.md)
- [A gateway's slow disk raised no alert](gateways-slow-disk-raised-no-alert.md)

## One version misread another's data

- [A backup from before an upgrade played a shop's stream again](old-backup-repeated-a-stream.md)
- [After an upgrade, a sale's last `confirmed` still named a dropped block](upgrade-kept-a-dropped-block.md)
- [An upgrade kept a `confirmed` that `3fb37f5` gave by missing a fork](upgrade-kept-a-missed-fork.md)
- [An older node called a sound folder damaged](format-number.md)
- [An upgrade hid a long absence](upgrade-hid-an-absence.md)
- [An upgrade called a paid sale `replaced`](upgrade-replaced-a-sale.md)
- [An upgrade left a shop's folder that neither version would open](upgrade-stranded-a-folder.md)
- [An upgrade took back a true replacement](upgrade-took-back-replaced.md)
- [A reset of the ledger during an upgrade gave no gap](reset-during-an-upgrade.md)
- [Older nodes shunned a node that had no ledger](longer-status.md)
- [After an upgrade from `3fb37f5`, two kinds of gap could be left out](upgrade-hid-gaps.md)
- [An upgrade from `3fb37f5` could need over twice the folder's size](upgrade-needed-too-much-room.md)
- [An upgrade failed beside `lost+found` or a read-only file](upgrade-opened-foreign-files.md)
- [An older wallet program went on paying from a newer file](old-wallet-on-a-newer-file.md)

## Nothing bounded what went onto a thin line

- [Wallets were not refused on a full upload, and second copies kept it full](own-upload.md)
- [A sender's own backlog gets its wallets refused](own-backlog.md)
- [A public node on a slow upload made thousands of payments late](public-node-on-a-slow-upload.md)
- [A thin upload got no limit, or lost one that was working](thin-upload-lost-its-limit.md)
- [A home sender's payments are late in a spike that its line can't carry](thin-sender-in-a-spike.md)
- [A returning home node filled its upload with lists of its own pool](lists-fill-the-upload.md)
- [A home node that returned to a nearly full line dropped honest peers](return-to-a-full-line.md)
- [Hostile peers delay payments on thin lines with deep queues](hostile-peers-on-thin-lines.md)
- [One outbound peer filled a slow line for a minute](flooder-on-a-slow-line.md)
- [A dropped flooder left seconds of junk in a slow line's queue](flooder-left-a-queue.md)
- [A swallowed burst was launched too slowly](swallowed-burst.md)

## Distance, loss or a pause passed for congestion

- [Longer routes made a network throttle itself until it collapsed](longer-routes.md)
- [A longer route made a thin public node flood its line again](distance-lifted-a-limit.md)
- [Public nodes with fast uploads throttled themselves, and each other](limits-that-spread.md)
- [A short partition made a public node throttle itself](outage-taken-for-a-queue.md)
- [Peers that keep changing their delay make payments late](peers-vary-their-delay.md)
- [Payments are late after a pause, a shortage of CPU or heavy loss](late-after-pauses-and-loss.md)
- [The limit on TCP's window starved far links](window-starved-far-links.md)
- [A node with a round trip of over a second could make no link](far-node-never-linked.md)
- [A node that had been paused refused the payments that it was checking](refused-after-a-pause.md)
- [A node that restarted at a heal refused valid payments](restart-in-a-rush.md)
- [A stranger's replay of old payments got wallets refused](replay-refuses-wallets.md)
- [On long routes, jitter passed for a queue](jitter-taken-for-a-queue.md)
- [Another program's upload makes a home node a minute late](upload-next-door.md)
- [A wallet that overfills a thin upload makes its node send more](wallets-overfill-an-upload.md)
- [A shop's count keeps starting again on a far and lossy line](count-on-a-far-line.md)
- [Payments hardly left where one system call was refused](receipts-that-never-came.md)

## Catching up was slow, stuck or incomplete

- [A returning node did not begin with all that was on its way when it left](left-off-in-a-spike.md)
- [A third empty start at one address was starved](third-empty-start.md)
- [A fresh payment waited 20 s behind a backlog](fresh-behind-a-backlog.md)
- [A payment that is due in ten seconds waits in a backlog](due-payment-in-a-backlog.md)
- [Nodes that returned on long links refused wallets, and were slow to finish catching up](far-returns.md)
- [A moment without peers put a gap off](gap-after-a-moment-alone.md)
- [A whole tally left out all but the oldest 128 minutes](more-minutes-than-rows.md)
- [A request or a round could stay open for the life of its link](answers-without-a-deadline.md)
- [A home node stopped answering its only peer](lane-never-woken.md)
- [A stranger wedged a public node's honest links](one-drop-lost-anothers-answer.md)
- [Two peers that echoed made a busy wallet's payments late](echo-of-a-busy-wallet.md)
- [The list that undoes an echo stalled when several honest peers shared the work](echo-list-stalled.md)
- [A node said `ready` as soon as a block made room](ready-as-room-appears.md)
- [A new link was offered a payment twice](offered-twice.md)
- [Silent strangers kept the first node of a network from being `ready`](silent-strangers.md)
- [The first block after a large snapshot froze the event loop](large-snapshot-froze-the-next-block.md)

## An honest peer was blamed

- [A returning public node was dropped for spam](backlog-pushed-as-news.md)
- [A home node dropped honest peers for bringing back its own backlog](dropped-for-its-own-backlog.md)
- [An honest peer was blamed for a debt that was no fault of its own](blamed-for-a-blameless-debt.md)
- [Home nodes dropped honest peers as flooders](honest-flooders.md)
- [A home node banned honest peers for what it had asked them for](blamed-for-what-we-asked.md)
- [A cheat held a home node's honest peers in debt](held-in-debt.md)
- [Payments with colliding short ids got honest nodes banned](ground-ids.md)
- [Payments that missed a pusher's slices got it demoted](ground-slices.md)
- [A node that was off for a night was banned by all its peers](banned-after-a-night-away.md)
- [A stranger's stems got an honest relay banned by its next hop](banned-for-a-strangers-stems.md)
- [A failed write threw away whole messages, and blamed the peer for them](failed-write-dropped-whole-messages.md)
- [A public node with no ledger kept dropping its honest peers](no-ledger-dropped-launchers.md)
- [A node that restarted amid many bumps got nothing from any peer](starved-by-a-list-of-doubts.md)

## A stranger's cost had no bound

- [Late tallies ate a public node's memory](late-tally-memory.md)
- [Strangers froze a public node by answering all at once](tallies-at-once.md)
- [A stranger could cause work that no budget paid for](unpaid-work.md)
- [A peer could multiply the search for own payments](timed-search.md)
- [Attacks that had only been admitted](admitted-attacks.md)
- [Two attacks that had only been read are real, and open](attacks-that-were-only-read.md)

## A sender waited too long, or sent too often

- [Wallets are refused while both first hops are away](first-hop-away.md)
- [Wallets were refused after a heal at the peak](refused-after-a-heal.md)
- [Chance got quiet and steady wallets refused](refused-by-chance.md)
- [One hostile peer could make a sender wait for ever](endless-hold.md)
- [A sender's ration of launches had no end, and two peers could impose it](endless-ration.md)
- [A sender's waits were not counted against one deadline](senders-deadline.md)
- [A frozen sender tried again too soon, or never](frozen-sender.md)
- [A sender that can't see its payment return](blind-sender.md)
- [A sender with a full pool repeated its stems](full-sender-repeats.md)
- [A sender handed a peer the same payment twice](handed-over-twice.md)
- [A sender with a closed pool did not send again to a peer that had lost its disk](word-outlived-its-link.md)
- [A public node that is cut off alone lacks its own payments](alone-without-its-own.md)
- [A node that only shook hands kept payments in, and wallets out](handshake-counted-as-a-link.md)
- [Two accomplices can take a payment out of the outbox](two-accomplices-end-the-relaying.md)
- [A reserve that swallowed payments was never replaced](swallowing-reserve-stayed.md)

## A stem showed its sender

- [A payment that nobody could take showed its sender](doomed-payment-showed-its-sender.md)
- [On a line that was too thin, a sender launched what had got out](long-thin-spell-ended-in-a-launch.md)
- [Two lying hops held up any payment of a sender whose time was in doubt](doubt-believed-two-liars.md)
- [A payment that lost acquitted a hop of others that it had swallowed](lost-payment-acquitted-a-black-hole.md)
- [Restarts name senders](restarts-name-senders.md)
- [A replayed stem showed which links it had crossed](replay-after-launch.md)
- [A spy on a stem could trace it back to its sender](replay-on-the-stem.md)
- [A flood of stems drove senders to other first hops](stem-flood.md)
- [A public sender tried a second first hop too soon](impatient-public-sender.md)
- [A public sender gave up before its second hop did](impatient-with-a-second-hop.md)
- [A quiet first hop made a sender try a third](quiet-hop-brought-a-third.md)
- [A payment that a block listed first left with no stem](confirmed-without-a-stem.md)
- [The leaks that the records admitted](admitted-leaks.md)
- [A sender took its own lag for a black hole](silence-taken-for-a-black-hole.md)
- [After four seconds without its line, a node sent by a third hop](short-outage-third-hop.md)
- [A node on a thin line showed which payments were its own](thin-line-showed-own-payments.md)
- [A used first hop was replaced after a wrong greeting or a crash](used-hops-changed-too-easily.md)
- [After a flood, a gateway showed which payments were its own](gateway-kept-its-own-after-a-flood.md)
- [A relay passed a stem on up to seven times](stem-passed-on-twice.md)
- [A flood with a payer for each stem cut others' stems short](flood-with-many-payers.md)
- [A flapping line gave a payment to an ordinary peer](flapping-line-third-hop.md)
- [A payment that was on an evicted link went to the second hop](evicted-with-a-payment.md)
- [After a heal, a sender launched its own backlog](backlog-launched-by-its-sender.md)
- [A sudden queue sent a first payment to the second hop](first-payment-in-a-sudden-queue.md)
- [Two lying hops held up the payment of a sender that lacked a block](two-lying-hops.md)
- [Hops that named ever new heights filled their sender's upload](false-heights-filled-an-upload.md)
- [A public sender is the first to pass on an echo](echo-names-a-public-sender.md)
- [What still shows a sender](left-open-in-privacy.md)
- [The sides of many partitions name a busy key](sides-of-partitions.md)
- [Anybody on the line could pose as the trusted first hop](impostor-as-first-hop.md)

## A node lost its peers, or could not find others

- [One failed dial erased an address for good](forgotten-addresses.md)
- [A tiny side of a partition fell apart](tiny-side-falls-apart.md)
- [121 addresses could lock everybody out of public nodes](free-tokens-lock-the-slots.md)
- [A liar could aim a lone node's dials at one victim](fallbacks-aimed-at-a-victim.md)
- [Strangers kept a restarted node out of full public nodes](no-place-for-a-returning-peer.md)
- [A node that was refused ended up with spies](refused-dialler-ends-with-spies.md)
- [A node noticed too late that its peers were gone](outage-noticed-late.md)
- [A wiped node whose seed was away](wiped-without-a-seed.md)
- [A seed that lost power in mid-answer is taken for busy](seed-taken-for-busy.md)
- [One name without an answer kept a node from all its named peers](dead-name.md)
- [A partition never healed if each network group had nodes on both sides](partition-among-few-groups.md)
- [A network in one /16 fell into islands](one-link-in-one-group.md)

## Tor was slow, or its recipients were few or false

- [A sender with a proxy acknowledged more than its upload carries](tor-overfilled-an-upload.md)
- [With one seed of three down, a sender through Tor learns no recipients](tor-with-one-seed-of-three-down.md)
- [A payment through Tor waits long after a very late block](tor-waits-after-a-late-block.md)
- [Tor's return was noticed slowly](tor-return-noticed-slowly.md)
- [Payments through Tor were late while recipients were away](tor-recipients-away.md)
- [A node behind Tor refused wallets that used many keys](tor-refused-new-keys.md)
- [Payments through Tor were late well after a slow spell](tor-late-after-a-slow-spell.md)
- [Some payments through Tor kept to too few routes](tor-keys-kept-too-few-routes.md)
- [A payment through Tor was late if it overtook the block that funds it](tor-overtook-the-funding-block.md)
- [Senders that use Tor overfill small pools](tor-senders-overfill-small-pools.md)
- [A Tor that was merely slow was taken for a queue](slow-tor-taken-for-a-queue.md)
- [A slow Tor held back repeats that cost it no circuit](slow-tor-held-back-repeats.md)
- [Retries and probes kept a slow Tor clogged for ever](retries-kept-a-slow-tor-clogged.md)
- [A slow spell overruns a Tor that is near its limit](slow-spell-near-the-limit.md)
- [A stranger could keep a new sender behind Tor to its seeds](short-answers-kept-a-sender-to-its-seeds.md)
- [A lying seed and a round of bad exits chose nearly all of a sender's recipients](two-liars-filled-the-list.md)
- [A start without the proxy stranded a payment, or was refused for a replaced one](proxied-payment-stranded.md)

## A wallet or a client concluded too much

- [The example shops shipped on an old ledger's `confirmed`](shop-shipped-on-an-old-ledger.md)
- [`wallet pay` paid twice after a timeout](wallet-pays-twice.md)
- [A `503` stranded all of a wallet's later payments](wallet-stranded-by-503.md)
- [One torn line stopped a wallet for good](wallet-torn-line.md)
- [The wallet signed again with a nonce that the chain had spent](wallet-reuses-spent-nonce.md)
- [The wallet took a proxy's answer for the node's](wallet-behind-a-proxy.md)
- [A wallet paid twice when it mixed two views of the chain](wallet-mixed-two-views.md)
- [The wallets paid twice when they had forgotten an earlier attempt](wallet-forgot-an-attempt.md)
- [The example wallet paid twice](example-wallet-pays-twice.md)
- [Wallets said "paid" of payments that were not](spent-nonce-called-paid.md)
- [The clients said that a payment which had gone out could not travel](may-travel-forgotten.md)
- [An answer that was cut short escaped from the clients as a JSON error](cut-answer.md)
- [`wait_until_safe` could wait for ever](wait-never-ends.md)
- [The clients called a confirmed sale not paid](wait-took-expired-as-final.md)
- [The example shops shipped on a confirmation from before a reset](shop-shipped-after-a-reset.md)
- [`wallet watch` skipped payments after its node's folder was lost](watch-after-a-wipe.md)
- [Under Node.js 18, the TypeScript client could hang on a dead connection](abort-lost-in-node-18.md)
- [A large batch never got through a slow link](batch-on-a-slow-link.md)
- [The clients returned an expired payment as on its way](expired-payment-called-paid.md)
- [New gateways moved a wallet to another network](new-gateways-changed-the-network.md)
- [One lost payment stranded a whole payroll](payroll-behind-a-lost-payment.md)
- [Light wallets reported a payment that they had been told was replaced](replaced-payment-called-paid.md)
- [Another copy's payment held up a wallet](rival-held-up-a-wallet.md)
- [The clients signed a spent nonce at a node that was catching up](spent-nonce-signed-again.md)
- [A gateway with a stale ledger made wallets call a funded payer unfunded](stale-gateway-said-unfunded.md)
- [A bump that could not be afforded used up the one replacement](unaffordable-bump.md)
- [An old order was called paid because its nonce was spent](forgotten-order-called-paid.md)
- [A paid order was called not paid, since its bump had lost](beaten-bump-meant-not-paid.md)
- [With a slow clock, a wallet reported payments behind an expired nonce](slow-clock-paid-behind-a-gap.md)
- [A mistaken `--was-paid` left two orders paid by one nonce](mistaken-word-left-two-orders-paid.md)
- [A wallet kept a confirmation that an unseen fork had undone](unseen-fork-left-an-order-paid.md)
- [A refusal from a load balancer's second node had an id paid twice](refusal-behind-a-balancer-paid-twice.md)
- [An old ledger had a paid order called cancelled](old-ledger-called-an-order-cancelled.md)
- [`wallet pay` signed behind a payment that no block could take](paid-behind-an-unaffordable-payment.md)
- [`wallet status` said only `expired` of a payment that was made](status-dropped-an-unknown-outcome.md)
- [At a stale ledger, a wallet returned the version of an order that had lost](stale-ledger-names-the-losing-version.md)
- [The clients said `ledger-behind` at a ledger that was current](clients-doubted-a-current-ledger.md)

## A wallet guessed whether a call was a retry

- [The processor said `200` to a new price, and shipped for the old one](processor-ignored-a-new-price.md)
- [`again` was ignored beside an unfinished order](again-was-ignored.md)
- [A bump made the clients pay an unfinished order again](bump-finished-its-order.md)
- [Cancelling an old payment cancelled another order](cancel-hit-another-order.md)
- [Dropping `--fee` paid an order twice](dropped-fee-flag-paid-twice.md)
- [A program that died as `pay` returned paid twice](killed-as-pay-returned.md)
- [A cancellation ended the doubt about an unheard order](unheard-order-was-cancelled.md)
- [A storage was judged by its reads, and used by its writes](half-asynchronous-storage.md)
- [`wallet pay` offered to give up a payment that was still in the pool](live-payment-given-up.md)
- [A newline in the payee made Python pay at every retry](newline-in-a-payee.md)
- [The command line repeated an unconfirmed order at its own node](repeat-at-a-node-paid-again.md)
- [A retry paid an order that had been cancelled](retry-undid-a-cancellation.md)
- [Two tabs paid the same unfinished orders twice](two-tabs-paid-twice.md)
- [Six faults in the first orders with ids](first-order-ids.md)
- [A program that always set `again` could never repeat a cancelled order](cancelled-order-barred-again.md)
- [`--give-up`, run again, paid an id twice](repeated-give-up-paid-twice.md)
- [After `unfinished()`, a call without an id took an order that had one](listed-order-was-taken-over.md)
- [A program that answered each doubt with `again` paid twice](again-after-a-doubt-paid-twice.md)
- [The web wallet took an order for a retry, and did not say so](web-wallet-hid-a-retry.md)

## A wallet's file was not saved or locked as it should be

- [A crash of the browser made the web wallet pay twice](browser-crash-paid-twice.md)
- [The clients' `cancel` blocked their wallet for up to two minutes](cancel-held-the-lock.md)
- [A power cut lost a wallet's list of gateways](list-of-gateways-not-synced.md)
- [An editor's save lost the payment of a running command](saved-wallet-lost-a-payment.md)
- [Over plain HTTP, one tab erased another's payment](tabs-without-locks.md)
- [Two first commands drew two lists of gateways](two-lists-of-gateways.md)
- [The command line could send a payment whose line was not on the disk](failed-sync-was-trusted.md)
- [The web wallet lost a key that had been paid](web-wallet-lost-its-key.md)
- [A forked worker kept the Python wallet's lock](forked-worker-kept-the-wallets-lock.md)
- [`wallet new` on a full disk left half a file](failed-wallet-new-kept-its-name.md)

## A light wallet took silence for an answer, or one gateway for two

- [A few seconds of `429` showed a wallet's key to its stand-in](busy-gateway-lost-its-role.md)
- [A short outage made the checker a wallet's own gateway](checker-became-the-own-gateway.md)
- [After a spike, gateways seemed not to list a payment](cut-list-read-as-unknown.md)
- [A watching light wallet missed a payment and said no `gap`](lost-cursor-gave-no-gap.md)
- [One lying gateway made light wallets report a payment that no node had](one-gateway-faked-a-payment.md)
- [A checker's `429` turned confirmed payments into `unknown`](rate-limit-read-as-unknown.md)
- [After its gateway restarted, a wallet gave its payments to the stand-in too](restart-showed-payments-to-the-stand-in.md)
- [A seed that was given by name counted as two gateways](seed-counted-as-two-gateways.md)
- [A checker that was down hid what two other gateways said](silent-checker-hid-a-state.md)
- [One gateway could show a payment to the wallet as confirmed](arrival-confirmed-by-one-gateway.md)
- [Anybody on the path could pose as all of the command line's gateways](light-wallet-had-no-tls.md)
- [A light wallet with a fast clock showed no payment to it, and no gap](fast-clock-hid-arrivals.md)
- [An own gateway that got no blocks overruled two that said `confirmed`](stale-gateway-overruled-two.md)
- [Through a proxy, the wallet struck out gateways that shared a port](proxy-struck-out-gateways.md)
- [Three gateways that swallowed a payment made it late](three-swallowers-made-a-payment-late.md)
- [On a thin line, a light wallet showed each payment to more gateways](thin-line-showed-payments-to-the-stand-in.md)
- [Lying gateways mislead a light wallet](lying-gateways.md)

## A client's waits or bounds were wrong

- [One busy payer held up the rest of a large batch](busy-part-held-up-a-batch.md)
- [The Python light wallet read an answer of any size](chunk-with-no-size.md)
- [On a thin line the clients' `incoming` showed nothing](first-page-on-a-thin-line.md)
- [The command line could not reach named gateways on a poor line](gateway-had-one-address.md)
- [One failed node halted a processor that had two](one-node-halted-the-processor.md)
- [The Python client did not pause at `Retry-After: 0`](retry-after-zero.md)
- [Through a slow proxy, `--seed-node` found no gateway](slow-proxy-found-no-gateway.md)
- [A wait said `NotPaid` of a confirmed sale, and another never ended](waits-that-ended-wrongly-or-never.md)
- [A payment that every gateway refused held up its wallet for 25 minutes](refused-payment-held-up-a-wallet.md)
- [`wallet watch` ended when its node lost its folder](wallet-watch-ended-at-a-new-token.md)

## A reader took a page or a cursor for more than it said

- [One wrong height stopped a `Watch` for good](wrong-height-stopped-a-watch.md)
- [The example shops lost an order that was paid while they had only others](shop-passed-over-a-later-order.md)
- [A sale that changed between two pages was told twice](told-twice-from-a-height.md)
- [A `confirmed` from half a backlog outlived a change of nodes](confirmed-outlived-its-node.md)
- [A stream of the pool lost its epoch when it resumed](event-source-lost-its-epoch.md)
- [shop.mjs saved no first cursor, and misread a price](javascript-shop-first-cursor-and-prices.md)
- [A node that lagged dropped keys before it had seen their sales](lagging-node-dropped-keys-early.md)
- [A late key was no gap for a reader with a cursor](late-key-behind-a-cursor.md)
- [A stale spare's word overruled a fork that had been read](older-word-overruled-a-newer.md)
- [A restored node lost a watch's keys, and its reader was not told](restored-watch-lost-keys.md)
- [A short page passed for caught up](short-page-passed-for-caught-up.md)
- [After a change of nodes, a removed key's sale had neither an end nor a gap](removed-keys-sale-was-lost.md)
- [`Watch` stayed at a node whose chain repeated its last block](watch-stayed-at-a-stuck-chain.md)
- [`Watch` never took a spare that got each block a little later](watch-never-took-a-late-spare.md)
- [A spare keeps a key that was removed just before a restart](spare-keeps-a-removed-key.md)

## The suggested fee was wrong

- [The suggested fee climbed on a chain whose blocks took everything](suggested-fee-followed-itself.md)
- [The suggested fee stayed high over an empty pool](suggested-fee-outlived-its-backlog.md)

## Nothing bounded

- [A home node that had once supplied a public node offered it everything for good](offers-for-as-long-as-the-link.md)

## The API trusted its callers, or let one crowd out another

- [The processor lost a wiped spare in silence](processor-kept-an-old-token.md)
- [One request could take gigabytes, and large bodies had no limit together](endless-headers.md)
- [One request could end the process](exception-from-one-connection.md)
- [A stranger could keep wallets out of the API](unread-answers-lock-the-api.md)
- [A web page could use the API](web-page-uses-the-api.md)
- [Closed streams kept readers out](closed-streams-kept-places.md)
- [A cursor of another key skipped sales](cursor-of-another-key.md)
- [A flood to one shop cost the others their events](flood-took-others-events.md)
- [A huge height made a node loop for ever](huge-height.md)
- [The private API was open to whatever reached loopback](api-open-on-loopback.md)
- [A stranger's note made a page of events unreadable](text-that-was-not-utf-8.md)

## Starting, stopping or the manual went wrong

- [The guide's way to make a node forget its keys did nothing](forgotten-keys-came-back.md)
- [Stopping a node left batches half taken and unanswered](stop-drops-batches.md)
- [A start deleted other people's files](start-deleted-other-files.md)
- [A node could die with nothing in its log](silent-deaths.md)
- [An exception in a timer ended the process](exception-in-a-timer.md)
- [A data folder that the operator had made stayed open to others](folder-mode.md)
- [After a crash, `--data` led to another node](stale-api-address.md)
- [A slow stop, and four other finds in running a node](last-finds-in-operation.md)
- [The operator's guide gave shops a cursor that the node refuses](after-zero.md)
- [The advice for a lost folder hid sales](advice-hid-sales.md)
- [A gateway hung up on waiting wallets at a stop](gateway-hung-up-at-a-stop.md)
- [No alert read a gateway's refusals](gateway-refusals-raised-no-alert.md)
- [A node whose disk hung neither exited nor heeded SIGTERM](hung-disk-outlasted-the-stop.md)
- [A node whose `--connect` list repeated a peer never watched](repeated-connect-never-watched.md)
- [On a machine that had ever slept, a node with a watch spun](timer-spun-after-a-suspend.md)
- [A node whose event loop waited for the disk ignored SIGTERM](stalled-read-ignored-sigterm.md)

## The lab or a test was wrong

- [The day's judge demanded three things that no promise gives](days-judge-demanded-too-much.md)
- [A tutorial waited for ever for a chain that had not started](tutorial-waited-for-a-dead-chain.md)
- [The lying gateways' cases starved each other](wallets-starved-each-other.md)
- [The judge left out senders whose own node went down](judge-left-out-senders.md)
- [The judge excused more than the promises do](judge-excused-too-much.md)
- [The judge missed entries that a wipe took from a pool](judge-missed-unsynced-entries.md)
- [The outside checker held a lagging ledger to the strict cap](checker-held-a-lagging-ledger-to-the-cap.md)
- [The tests lost their ports to other sockets](ports-taken-in-tests.md)
- [The simulator could take any amount of memory to score a run](estimator-without-a-budget.md)
- [A flooder with large payments stopped the simulator](flooder-overfills-a-frame.md)
- [A wallet of the demo could skip a nonce](demo-wallet-skips-a-nonce.md)
- [The test of the source probe failed on a busy machine](source-probe-test.md)
- [A test of silent peers failed one time in twelve](silent-peers-test.md)
- [The test of a spike blamed nodes for refusals during an overload](spike-test.md)
- [The lab took a scenario in which nobody could pay](scenario-without-senders.md)
- [The outside check's chain sometimes never reorganised](run-without-a-fork.md)
- [A sender's return made an old payment due in ten seconds](old-payment-timed-as-new.md)
- [The simulated shop kept the cover of an expired sale](simulated-shop-kept-a-cover.md)
- [The testnet called payments lost when a node went by the chain's time](testnet-misread-the-chains-time.md)
- [The dev chain gave no block to a node that was away for over 70 minutes](dev-chain-stranded-a-node.md)
- [One slow job passed for a heavy load, and failed a test now and then](one-slow-job.md)
- [Three swarms that said `lost` had lost nothing](three-swarms-said-lost.md)

## Pages on several causes

- [What is left open in timing](left-open-in-timing.md)
- [What is left open on thin lines, in traffic and under attack](left-open-on-lines.md)
- [What is left open in an overload](left-open-in-overload.md)
- [Work that keys, sales and strangers multiplied](work-that-multiplies.md)
- [An edited wallet paid twice](edited-wallet-paid-twice.md)
- [Wrong answers for payments that have no record](untracked-payments.md)
- [The bugs of the first version](first-bugs.md)
- [What is left open](left-open.md)
- [Faults of the store that are left open](left-open-in-the-store.md)
