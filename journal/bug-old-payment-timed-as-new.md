# A sender's return made an old payment due in ten seconds

**Found by.** The review of `3fb37f5`.

**How it showed.** In long-sleep.toml with seed 7009, two payments were late at a node that was catching up after a long sleep.

**Cause.** A sender paused while its payment was in the stem. The payment got out a moment later. On the sender's return, minutes after, the judge started the 10 s again.
That bound a node which had just woken, and which has 30 s for its backlog. Nothing marks such a payment in a backlog. And the nodes that were awake when it got out were held to no 10 s at all.

**Fix.** If a payment gets out while its sender is away, the 10 s start then. This changes how [the promise](../docs/interfaces.md) is read. It is stricter for the nodes that were there at the time, and leaves the others their 30 s.

A later change also started the clock at a later holder, if the first went down with the sender. An independent check found it less strict than the promise, so it was undone.
That check holds the same against this fix, since it drops the deadline from the sender's return. An earlier one had accepted it.

**What is left.** That clock needs a holder on the sender's side. If a partition begins just before it ends, the sender's return still starts one.
A wiped sender then has 10 s to find its payment again in a whole pool, and it no longer knows which one that is. At 9,000 payments a second it was 1.4 s late: `test_a_wiped_sender…`.

It is now 2.6 s late. The partition leaves that node one peer, from which it fetches 3,700 payments a second. Nodes with all their peers fetch 10,000. The likely limit is that each page of ids takes a round trip.
Asking three times as far ahead changed nothing. Listing the pool in fewer parts when there are fewer peers brought this payment in time, but the slowest catch-up still took 12.9 s where it had taken 13.3, and another node dropped an honest peer.
Neither was kept. Several pages on their way at once would need a change to the wire, and was not tried.

**Test.** `Deadlines.WhatGetsOutWhileItsSenderIsAway…`.
