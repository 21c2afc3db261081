# Expired decoys at a slow node kept two rivals covered

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node whose clock was three minutes slow was the only way between two others. A cheat gave it spends that had expired everywhere else, and then paid both ends with one nonce.
Both ends called their payment `covered`.

**Cause.** The slow node counted the decoys against the payer. Two of them filled a nonce, or one used up the balance. It therefore declined the rivals.
A node may decline a spend only for another that ends the cover elsewhere, and these ended nothing.

**Fix.** A covered spend outlives such a decoy by five minutes at least. So a peer's spend is also taken if it is within reach without the spends that expire five minutes before it.
Only spends that expire within eight minutes are left out in this way, which allows for a clock that is ten minutes slow. A slower node refuses honest payments too. Cover and wallets keep the strict rule.

The cost is that a cheat can make a pool hold three times as much for each coin, for eight minutes. Looking past decoys of any expiry would have made that fourteen times.

**Left open**, until [evidence](../evidence.md) and the time in blocks cured it. A cheat can date both rivals 65 minutes ahead. A node that is over five minutes slow must then call them invalid, and so must a fast node with rivals that expire soon.
`ASlowNodeThatIsTheOnlyWayAcross...` showed it. The rival alone need be dated so far ahead. A shop on the side that does not dial the slow node then counts past 10,000 ms, so the sale can go unpaid.
It ends when the slow clock allows the rival, which took five minutes for a clock that was ten slow. The slow node has no message that would do:

1. Take a second run, in which its clock is right and both ends are hostile. They send it the same bytes, which are now truly dated too far ahead. It can't tell the runs apart.
   In the second the third promise forbids it to forward them. So it does not in the first either, until its own clock allows that, minutes later.
2. A signature covers all of a payment's bytes, so no part of the rival can be checked by itself.
3. That leaves its bare word. Take a third run, in which it is hostile and the payer is honest. It says the same, so the end can't tell that run from the first.
   An end that believed it would let any one peer uncover any payment.

So a bare word counts only [from most peers](rivals-that-stop-at-the-peers.md), and stops only the count. Dropping a peer whose clock is wrong would make the two ends a partition, and tell neither of the rival.
A narrower range of expiries for `covered` would not help, since the sale's own expiry is an ordinary one.

A node can instead prove that the rival was signed. That and two simpler cures [were built, and none was kept](slow-node-hides-a-rival.md).

**Test.** `SlowNodeWithDecoys` and `Decoys` in tests/watch/vouching_test.cpp.
