# A mistaken `--was-paid` left two orders paid by one nonce

**Found by.** [An outside check](../outside-checks/last-cures.md) at `b652f526`.

**How it showed.** An order expired, and a second took its nonce and was confirmed. Before the wallet had seen that, the user said that the first was paid. Both were called paid from then on.

**Cause.** The wallet asked only about the order's own payments, and saved the payee's word as if a node had given it.

**Fix.** A nonce has one winner, so noting one forgets any other. An order whose nonce is spent also asks about other orders' payments with that nonce.
The book marks what rests on the payee's word. A node's answer overrules that, and so does a later word. Without the mark, the first mistake could never have been put right.

**Cost.** One lookup for each such payment. The command line's file has a new line, `was-paid`, and the book a member, `by_word`.

**Test.** `TestTwoOrdersOfOneNonce`.
