# A sender's return made an old payment due in ten seconds

**Found by.** The review of `3fb37f5`.

**How it showed.** In long-sleep.toml with seed 7009, two payments were late at a node that was catching up after a long sleep.

**Cause.** A sender paused while its payment was in the stem. The payment got out a moment later. On the sender's return, minutes after, the judge started the 10 s again.
That bound a node which had just woken, and which has 30 s for its backlog. Nothing marks such a payment in a backlog. And the nodes that were awake when it got out were held to no 10 s at all.

**A fix that was undone.** For a while the judge started the 10 s when the payment got out, *in place of* the sender's return. A later change did the same for a later holder.
Both were less strict than [the promise](../../docs/interfaces.md). They excused a woken node for 30 s, even if that payment was all that it lacked.

**Now.** The judge demands both clocks: 10 s from when the payment got out, and 10 s from its sender's return. The figures of speed go by the first.

**Still open.** So the bug shows again: `test_a_payment_is_in_time_after_its_senders…` is up to 2 s late. The woken node would have to learn which few payments of its backlog are urgent.
Only their sender knows that it was away. If it said so, it would show which payments are its own. It could stem them again, but peers that hold a payment must not forward it twice. No cure was built.

Likewise a wiped sender that returns has 10 s to find its payment again in a whole pool, and it no longer knows which one that is. At 9,000 payments a second it was 1.4 s late: `test_a_wiped_sender…`.

It is now 2.6 s late. The partition leaves that node one peer, from which it fetches 3,700 payments a second. Nodes with all their peers fetch 10,000. The likely limit is that each page of ids takes a round trip.
Asking three times as far ahead changed nothing. Listing the pool in fewer parts when there are fewer peers brought this payment in time, but the slowest catch-up still took 12.9 s where it had taken 13.3, and another node dropped an honest peer.
Neither was kept. Several pages on their way at once would need a change to the wire, and was not tried.

**Test.** `Deadlines.WhatGetsOutWhileItsSenderIsAway…`.
