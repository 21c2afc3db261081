# A shop's stream said `seen` twice after the pool was removed

**Found by.** An outside check of the operator's procedures at `a106f72f`.

**How it showed.** A clock was hours fast beyond its probation. It was put right, and the closed pool was removed, as the guide says. A sale's events were then `seen`, `covered`, `expired`, `seen`, `covered`.

**Cause.** The fast clock had the sale's record given up, so the refilled pool's entry passed for a new sale.

**Fix.** A sale that is old enough to have been forgotten is looked up in the log, which still has its last record. Its streams go on from what they were told, with `unsettled`. A gap would have sent every shop to the chain for nothing.

**Cost.** None. If cleaning has deleted that record too, which takes 512 MiB of events within the sale's hour, `seen` still comes again.

**Test.** `ShopEvents.ASaleThatAFastClockHadForgotten…`.
