# A home node took more than its upload carried, and then filled it with copies

**Found by.** The developers admitted the first case by `3fb37f5`. The review of `3fb37f5` found that it was worse, and found the second.

**How it showed.** With no fault at all, a wallet sent 3,000 payments a second on 5 Mbit/s. All were acknowledged, and 15,032 were late. Another node used 44% of its upload and lost its line for 3 s. Its payments were then late for as long as it paid.

**Cause.** Wallets were refused only when two links were slow, but own payments leave by one. And a payment that was only waiting on the node's own line was stemmed again, and then launched to several peers. That kept the line full.

**Fix.** When the first hop's link clogs, new payments take a second link. Wallets are refused when both are clogged, so one slow peer can't cause a refusal. A payment is not sent again while earlier ones are still coming back on a full line. While messages queue on most links, second stems and launches are rationed.
That lasts ten seconds longer at a busy node. Without this, the queues seemed to vanish now and then on real TCP, and each time a burst of launches filled the line again.

The 3,000 a second now have 27% refused, and the slowest of the rest takes 3.7 s. The cost is that such a sender shows its payments to two first hops.

On 0.4 Mbit/s a message takes so long that a link's pace is measured coarsely, and three seeds of eight still had up to 380 late. So once wallets have been found to send more than the line carries, only 2 s of it may be on the way.
That counts payments which wait to be sent again, and launches that have yet to leave. Twenty seeds of twenty now pass, the slowest payment takes 5.9 s, and the line stays about as full.

`larkspur-lab swarm --uploads` draws such wallets among faults, hostile hops and thin public nodes. Of 300 seeds, 22 broke a promise before, and 11 do now. In the ones that were traced, a hop failed, and the copies did not fit the line.
A burst of launches then waits up to 7 s in the sender's own queue. Or the copies clog both links, and a wallet is refused whose payments alone would have fitted.
Refusing one new payment for each that waits to be sent again was tried. It refused up to four times as many needlessly.

If both first hops are hostile, they can still read slowly together and get a busy wallet refused.
We tried going on to the third first hop while no queue showed on the node's other links. Two slow hops then got nothing refused or late, where up to 2,239 payments had been refused. Three slow ones still could.
But a sender that really overfilled its upload used a third hop in seven of nine runs, and had in three. Asking for a prompt answer since the clog began made that six.
With a tenth of the nodes spying, three hops include a spy 27% of the time, and two 19%. That harms honest senders who meet no attack, so neither was kept.

**Test.** The suite `OwnUpload`, and `ThinUploads.OfAHomeNodeTakeNoMoreFromItsWalletThanTheyCarry`. `KnownIssue.TwoFirstHopsThatReadSlowlyGetNoWalletRefused` shows what is left. Asking a third link would make it rarer, but would show every overloaded sender to three first hops.
