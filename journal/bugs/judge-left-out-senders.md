# The judge left out senders whose own node went down

**Found by.** Already known at `3fb37f5`.

**How it showed.** Spies named 43 to 47% of the public senders whose node had restarted, and the run still kept the fifth promise.

**Cause.** The verdict went by the senders that stayed up, and docs/interfaces.md had been narrowed to match. The promise makes no such exception.

**Fix.** The verdict goes by all senders, and still by those that stayed up if their figure is higher. The promise has its full text again. This makes the leak visible, and does not close it.

**Test.** `Private.SendersWhoseOwnNodeWentDownCountLikeAnyOther`.
