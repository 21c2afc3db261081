# A whole tally left out all but the oldest 128 minutes

**Found by.** The review of `3fb37f5`.

**How it showed.** A public node was paused for 80 minutes. A home node that then dialled it never got the newest payments, and was `ready`.

**Cause.** For two minutes after such a pause a node keeps what has expired, in case its clock is wrong. So its pool had more expiry minutes than a tally has rows, and the rest were silently left out.

**Fix.** The 128th row covers all later minutes too. Keeping the newest 128 would not do: after a fast clock is put right, the oldest minutes are the live ones.
The bytes on the wire are the same. Digests spare nothing in that last row.

**Test.** `CatchUp.LeavesOutNoMinuteOfAPoolThatHasMoreThanATallyHasRows`.
