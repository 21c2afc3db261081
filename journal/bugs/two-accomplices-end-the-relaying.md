# Two accomplices can take a payment out of the outbox

**Found by.** A reading of changed tests at `a106f72f`.

**How it showed.** `c7aed660` changed a test from three witnesses after a second attempt to two. But the first promise says that "echoes from hostile peers must not be able to end" the relaying.

**Cause.** The old test did not show that promise either: three accomplices ended its wait, and two did before a second attempt. No count can, since one honest peer must be enough.
The relaying does not end with the outbox. A payment leaves that only once the pool has it on disk, and tallies then name it to each outbound peer that lacks it.

**Fix.** After a second attempt it takes three witnesses beside the hops again, if the node has six sources. With two, it waits for the tallies until its deadline, and then launches.
A trial at `3eaa16d8` showed that this is free. On `dropping-spies` with 2,100 nodes and seeds 81 and 82, spies named 12.5 and 11.3% either way. The slowest payments took 3.5 s, against 3.9 and 3.5.

A second test holds the node to the promise itself. Both hops and from none to all of the other hostile peers echo the payment, by pushes, offers and tallies.
The one honest peer must have it within 8 s, also if the sender restarts as soon as its outbox is empty.
At first that test proved little. Its honest peer had nobody else to ask, and could get the payment before any echo had worked. It now checks that the outbox was emptied first.

**Cost.** A payment that needed a second attempt is `relaying` until a tally has shown it.

**Test.** `Echo.AfterASecondAttemptItTakesThreeWitnesses…` and `Echo.OfAnyNumberOfAccomplices…`.
