# After four seconds without its line, a node sent by a third hop

**Found by.** An outside check of privacy at `a106f72f`.

**How it showed.** A home line lost all packets for about 4 s, and the wallet paid meanwhile. Half of those payments went to a node that was no first hop. After a longer outage none did.

**Cause.** Only the loss of every link started a payment's waits again, and links outlast 4 s. The first peer to speak made both hops seem away, and the last resort was due by then.

**Fix.** A node counts as connected only while some link has not fallen silent. So the end of a silence is a new connection, and the payment waits for its usual hop. Of 36 such payments, all took that hop.

At first that also held for a node with nobody to dial. It has no hops to wait for, and its payments were late while its only peer was frozen.
And the seconds before a silence is noticed counted against a payment's waits, so a flapping line used them up. Both are put right.

**Cost.** Such a payment may wait 1.5 s longer, as after any outage.

A line that [returns only for moments](flapping-line-third-hop.md) needed a further fix.

**Test.** `Hearing.AfterAShortOutage…`, and the story `four_seconds_without_a_line`.
