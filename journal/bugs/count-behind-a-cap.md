# A sale that was covered late was not counted

**Found by.** The swarm.

**How it showed.** The scenario of `swarm --shops --seed 3300672` was run with 30 other seeds. In one, a payment was in every pool within 0.2 s, and two shops called it covered 26 s later.
After 20 s more, their counts were still under 10,000 ms. A shop would wait for the block, so nothing unpaid was shipped.

**Cause.** Its payer was at the sender's cap. So peers doubted that payer from the first nonce over the cap, and each block moved the doubt up.
A count begins when the last doubt of its nonce ended. But a node kept only two such ends for each payer, and merged all later ones into the second. Each block thus restarted the counts that the doubt had long left behind.

**Fix.** A node keeps every end of the last minute or two, up to one a second. A source that makes it keep too many has them merged as before.

**Cost.** A doubted payer takes about 100 bytes for each source, where it took 64.

**Test.** `Vouching.ADoubtThatMovesUpAPayersSpends…`, and `SwarmFinding.ASaleOfAPayerAtItsCap…`, which is that run.
