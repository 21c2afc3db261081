# A liar could aim a lone node's dials at one victim

**Found by.** A review of the fix for [forgotten addresses](forgotten-addresses.md).

**How it showed.** In a review of [the fallbacks](forgotten-addresses.md). A source named 32 addresses of one network. A node with no link then dialled that network 16 times a second, for as long as it was alone.

**Cause.** Each fallback is dialled every 2 s, and a source could fill all of its 32 places with one group.

**Fix.** A source has one fallback in each group, as it has one new address. So it can cause one dial in 2 s there. A node keeps 16 sources.

**Test.** `OutboundSelector.ALiarCannotMakeANodeThatIsAloneDialOneNetworkOverAndOver`.
