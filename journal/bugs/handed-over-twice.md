# A sender handed a peer the same payment twice

**Found by.** Not recorded.

**How it showed.** A partition healed at 3,000 payments a second. A home node then sent two of its own payments twice on one link, unasked. The third promise forbids that.

**Cause.** A link remembered what it had been handed only for the latest 32,768 pool entries. Since [the sender's deadline](senders-deadline.md), a launch may go to a peer that was a hop before, and a rush can put more entries than that in between.

**Fix.** An outbound link remembers for as long as the pool holds the entry. That costs up to one bit for each entry and link.

**Test.** `Rush.AfterAHealAtThePeakNoWalletIsRefusedAndNoBodyIsSentTwice`.
