# With one seed of three down, a sender through Tor learns no recipients

**Found by.** [An outside check of real nodes with send proxies](../outside-checks/proxied-senders.md) at `749faea0`.

**How it showed.** Two seeds answered for 15 s, and then stopped too. An acknowledged payment was in no pool after 40 s, though five public nodes were up. It is kept, and leaves when a seed returns.

**Cause.** No list counts until three have come. Of two, one may be a liar's, which would then choose every recipient.

**Fix.** None. Falling back on the two lists while no seed answers was weighed. A liar that can knock the other seeds out would then steer the sender, which the manual promises it can't. The manual asks for six seeds.

**Test.** `KnownIssue.TwoSeedsOfThree…` is expected to fail.
