# Two accomplices can take a payment out of the outbox

**Found by.** A reading of changed tests at `a106f72f`.

**How it showed.** `c7aed660` changed a test from three witnesses after a second attempt to two. But the first promise says that "echoes from hostile peers must not be able to end" the relaying.

**Cause.** The old test did not show that promise either: three accomplices ended its wait, and two did before a second attempt. No count can, since one honest peer must be enough.
The relaying does not end with the outbox. A payment leaves that only once the pool has it on disk, and tallies then name it to each outbound peer that lacks it.

**Fix.** None in the node. A new test holds it to the promise itself. Both hops and from none to all of the other hostile peers echo the payment, by pushes, offers and tallies.
The one honest peer must have it within 8 s, also if the sender restarts as soon as its outbox is empty.

**Cost.** None.

**Test.** `Echo.OfAnyNumberOfAccomplices…`.
