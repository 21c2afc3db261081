# A stem that expired under embargo was launched

**Found by.** The review of `3fb37f5`.

**How it showed.** A stranger gave a public node a stem 0.2 s before its expiry. When the embargo ended, the node put the expired payment in its pool, showed it to a shop, and sent it to its peers.

**Cause.** A launch compared the expiry with the minutes that the pool had closed, and never with the clock. The pool closes a minute some time after it has begun. The queue of stems did not look at the clock either.

**Fix.** The launch, the end of an embargo and the queue of stems all ask the clock. It costs nothing.

**Test.** `Embargo.AStemThatExpiresWhileItIsHeldGoesNoFurther`.
