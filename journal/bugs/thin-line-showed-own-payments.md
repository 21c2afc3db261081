# A node on a thin line showed which payments were its own

**Found by.** An outside check of privacy at `a106f72f`.

**How it showed.** A peer requested each new id from a node whose line was too thin. It got 12 to 16 of the node's 20 payments, and none of 22,500 others.

**Cause.** Such a node fetches others' payments late or never. But it put its own in its pool once two peers had offered them, so as not to send them again.

**Fix.** The offers now [stop the payment's time](silence-taken-for-a-black-hole.md). It stays in the outbox until the node fetches it like any other.

That alone made payments late in their own sender's pool, on a line that was just wide enough and had a backlog. The second promise counts that pool too. So if the line brings nine tenths of what the network makes, or has been too thin for under 10 s, an own payment enters the pool 8 s after its acknowledgement.

**Cost.** On a line that is too thin, a payment is `relaying` for longer, and counts against the 65,536 that may be on their way.

**What is left.** While a line works off a backlog of over 8 s, a peer that asks then may still get own payments before others of their age. `KnownIssue.ALineThatWorksOffASpike…` shows that.
We tried deleting the rule of 8 s, which cures it. But on seed 4 of `ThinDownloads.ThatFreshPaymentsNearlyFill…`, 252 payments were then late, by up to 19 s. Those that we looked at were late in their own sender's pool.
So the rule stays. Refusing requests for such an entry would hide nothing, since any peer may ask for a tally of the pool.

**Test.** `ThinDownload.BringsOwnPaymentsToThePoolNoSoonerThanOthers`.
