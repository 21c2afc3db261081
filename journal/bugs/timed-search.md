# A peer could multiply the search for own payments

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node looks among its own payments for each body that a peer sends. A hit costs a little more than a miss. One message can hold the same body 512 times, so a peer might have timed the difference.
Nobody has shown that to work over a network. A stranger could try it too, by adding one new payment to the message.

**Cause.** Offers were searched once for each id, but bodies once for each copy.

**Fix.** The ids of a message are sorted, and each is searched once. What is left is one hit for each message, which is small beside the work of reading that message.

**Cost.** A sort of a few ids for each message of bodies.

**Test.** `Leaks.RepeatingABodyAddsNoMoreWork…`. It counts look-ups in the pool, so it does not depend on timing.
