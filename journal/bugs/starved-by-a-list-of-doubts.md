# A node that restarted amid many bumps got nothing from any peer

**Found by.** An outside check of the core at `1e7d734a`.

**How it showed.** 40,000 payers had two spends of a nonce waiting. A node that restarted twice got no payment for 45 s.

**Cause.** Each new link was charged at once for the whole list of doubts, and an address keeps its debts. A peer in debt is given nothing, and all of its peers were alike.

**Fix.** The list is paid for from the allowance that the peer does not use, like a loan. A peer that owes too much waits for its next list, and for nothing else. Charging page by page was not built, since it would leave too little for a catch-up.

**Cost.** An address can draw its savings once more, in lists. After several quick restarts amid that many doubts, a shop's counts still wait for the list.

**Test.** `HonestCosts.APeerThatRestartsAmidManyDoubtsStillGetsPaymentsButNoListAtWill`.
