# A flapping line gave a payment to an ordinary peer

**Found by.** [An outside check of the relay's fixes](../outside-checks/relay-fixes.md) at `5cdb61af`.

**How it showed.** A home line came back for moments, in which only peers were heard. A waiting payment then went to a peer, though both hops were honest and up.

**Cause.** A silence takes 2.8 s to notice, and the wait for the hops after a return is 2.5 s. So it ran out while the line was down again. A link that had yet to admit the node also passed for a sign of life.

**Fix.** Those waits go by the time at which the node last heard anybody. Only admitted links count.

With the check's script, all ten senders then used a hop alone.

**Cost.** The last resort waits for the next word from any link. On an idle network with six peers that is up to a third of a second.
Moments still add up, so that no payment is held for ever. After 2.5 s of them without a hop, a spare gets it.

**Test.** `Hearing.ALineThatReturnsForMoments…`, and the story `a_line_that_returns_for_moments` on real nodes.
