# An own sale stayed `relaying` after the outbox was lost

**Found by.** An outside check at `eda4ceab2`.

**How it showed.** A node paid a key that it follows, and the payment got out. Its outbox was then lost, or restored from before that. By id the payment was `relaying` until it was settled or expired.

**Cause.** A sale's record says whether its own part has a witness, and a witness did not write it again.

**Fix.** It does.

**Cost.** One more small item in the events' log for each own payment to a followed key.

**Test.** `test_an_own_sale_is_seen_though_the_outbox_was_lost…`.
Its first version stopped the node at once, and failed 5 times of 16 on busy cores. The item goes with the log's next batch, which a stop does not wait for. So the test now waits for a later event.
If the node stops within that moment and its outbox is lost too, the payment is still `relaying`, as it may be after any crash.
