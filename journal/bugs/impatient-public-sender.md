# A public sender tried a second first hop too soon

**Found by.** The review of `3fb37f5`.

**How it showed.** Spies that delay payments, with 5% of black holes that echo, named 18 to 22% of public senders.

**Cause.** We sorted the senders of two seeds by what had happened to them.

| what happened | points of hit rate, before | after |
| --- | --- | --- |
| The first hop was a spy | 10.7 | 10.7 |
| It was a black hole, and the spies echoed | 6.0 | 5.8 |
| It was honest, but the sender's timer ran out | 1.7 | 0 |
| The routes alone | 2.2 | 2.8 |

In the third row a hostile second hop had echoed to the first, which then launched nothing. The payment spread slowly, and the sender tried another hop after 0.7 s. Few public nodes dial both hops.

**Fix.** A public sender waits 2 s more for any first hop that is still connected. With only 0.75 s more, 0.3 points were left. The cost is that a black hole holds up its first payment for 3 s, and not 0.7 s.

[combined-spies.toml](../../scenarios/combined-spies.toml) now names 18.9, 17.8 and 19.6% on the fresh seeds 104 to 106. Its spies also [trace stems back](replay-on-the-stem.md), which they did not before.

**Still open.** Seed 4 names 21.7%, and is an expected failure. Black holes that work with the spies make the attacker 15% of the public nodes, and more by chance.
The sender could keep an echo out of its pool, and so out of the estimators' sight. That would hide nothing, since the spies know to whom they echoed. And any spy on the stem could then ask which suspect does not pass the payment on.

**Test.** `OwnPayments.APublicNodeShowsAPaymentThatIsSlowToComeBackToNoSecondHop`.
