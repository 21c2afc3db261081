# A quiet first hop made a sender try a third

**Found by.** The outside check of the promises.

**How it showed.** Two first hops swallowed a payment, and the sender gave it to a third. Each further hop may be a spy. `tests/promises/test_first_hops.py` caught it.

**Cause.** [The sender's deadline](senders-deadline.md) took a hop that had said nothing since for one that was cut off. But a quiet link carries nothing for two seconds at a time, and a wait may be shorter than one.

**Fix.** A hop is passed over only once its keep-alive is overdue. Until then the sender waits to hear from it. So behind two quiet black holes, a launch can come up to 2.5 s later.

**Test.** `SendersDeadline.AHopThatIsNotYetDueToSpeakDoesNotBringOnAThird`.
