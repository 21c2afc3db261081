# A slow node between two parts hides a rival

**Found by.** Already known at `3fb37f5`. [Evidence](../evidence.md) has since cured it. This page has the trials that came before.

**How it shows.** The only node between two parts of a network has a clock that is ten minutes slow. A cheat pays a shop in one part, and gives the other a rival that expires in 65 minutes. The shop's count passes 10,000 ms.

**Cause.** The rival is invalid at the slow node, which may not forward it. [Its bare word is not enough](decoys-at-a-slow-node.md).

## What was tried

Each of these three was built and run.

**Believe one peer.** A node asked its inbound peers for doubts too, and passed on any one peer's. That stopped the count. But one liar could then stop an honest sale, and `Vouching.AMinorityCannotStopASale…` failed.

**Take later expiries.** With 80 minutes allowed, both tests of this bug passed. But the node then forwards what the third promise calls invalid, and `Expiry.APeerMayBeTenMinutesAhead…` failed.
The limit of 70 is in the interface. A cheat would also just date its rival by the new one.

**Forward a proof.** An Ed25519 signature is a point *R* and a number *s*, with *sB* = *R* + *hA*. The slow node sent the signed bytes, *R*, and a Schnorr proof that it knew *s*. No chain could confirm that, so it is no transaction.
A node passed a proof to all its peers if it knew another spend of that nonce, and counted it as a rival. This took 315 lines, a new message, and three new methods of `Chain`.
A true proof was accepted, and was refused with any one bit changed. The networks below ran in memory, with stand-ins for signatures and proofs.

Both tests of this bug passed, and the count never began. Then we attacked it in two ways:

| proofs on each link | the count, if the cheat first sends the slow node decoys | a home node's traffic, for 100 payments with rivals of 1 KB |
| --- | --- | --- |
| One a second, after 16 at once | 12.7 s with 30 decoys, and 83 s with 100 | 1.8 MB in 100 s |
| A hundred a second | 0 with 100 decoys | 1.7 MB in 10 s |

The decoys are pairs of far-dated spends. No pool takes them, so they cost no fee, and their proofs queue ahead of the one that matters. So at the slow pace the sale still goes unpaid.

The fast pace lets any cheat load every link, even where all clocks are right. It dates its rivals 72 minutes ahead, and each proof crosses each link both ways. The same rivals with ordinary dates cost that home node 0.14 MB at most.
That is worse than the bug, which needs a lone node with a wrong clock. So the code was not kept.

Two more ideas were weighed on paper. Blocks can't tell the node that it is ten minutes slow: they carry no time, and honest payments are all valid there. And a slow node that vouches for nothing is only one peer among eight.

## What a cure still needs

Nothing here shows that no cure exists. Proofs would have to be offered and requested, like payments, so that a node fetches each once and only if it ends a cover.
Offers would need flow control, as doubts have. The slow node would need a store of far-dated spends that a cheat can't flush. A cryptographer should review the proof. None of that was built.

**Test.** The two `Vouching.ASlowNodeThatIsTheOnlyWayAcross…` in tests/watch/vouching_test.cpp.
