# A stranger could keep a new sender behind Tor to its seeds

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A stranger asked three seeds for addresses 20 times a second, and later flooded them. A new node with `--send-proxy` then got no payment out, though 61 other nodes were idle.

**Cause.** A seed that is asked too much answers with 32 random addresses. The sender believes only what four of five circuits bring, and random samples never agree. So it had no recipients but the seeds.

**Fix.** A circuit that gets a short answer asks again, 16 times at once and for up to three turns, and puts the samples together. The circuits then agree as before. Seeds and the wire are unchanged.
Under such an attack a round costs a seed up to 245 visits in place of 5.

Giving everybody the same 32 was not taken. Two seeds' short lists hardly overlap, so a lying seed would have chosen nearly every recipient.

**What no design can mend.** A new node knows of nothing but its seeds. If it can reach none, it has nobody to pay through. If most of them lie together, it sees just what it would see in an honest network of those addresses.
Two liars of six are enough here, because honest seeds name different quarters of the network, and so a larger quorum would leave the liars the same choice. [The threat model](../../docs/threat-model.md) says so.

**What is left.** Bad exits can stand in for the second liar. With a tenth of the exits hostile, they win about one round in 2,000. Swarm seed 9506 had such a sender, and one late payment.
[Two liars can no longer fill the list](two-liars-filled-the-list.md).

**Test.** `ProxiedPayments.ANewNodeGetsItsRecipientsThoughEverySeedCutsItsAnswersShortAndAnExitLies`, and on real processes `test_a_flood_at_the_seeds_stops_no_new_sender_that_uses_tor`.
