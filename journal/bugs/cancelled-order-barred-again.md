# A program that always set `again` could never repeat a cancelled order

**Found by.** The work on [orders' ids](../order-ids.md), and an outside check of it at `276ccd8a`.

**How it showed.** A call with `again` and no id failed, and its payment was cancelled. Hours later, each equal call still failed with `NotPaid`.

**Cause.** Each counted as the cancelled order's retry. A plain call gets out of that with `again`, but this program had nothing to add.

**Fix.** For a call with `again`, that ends five minutes after the expiry, as the other guesses about equal orders do. A first try had ended it for plain calls too, and the model found a late retry that paid a cancelled order. Those are still refused for good.

**Cost.** A retry with `again` that comes over 25 minutes after the cancellation is a new order. An id prevents that.

**Test.** `test_a_program_that_always_sets_again…`.
