# A timeout decided whether there was a gap

**Found by.** A review of the limits at `a106f72f`.

**How it showed.** In three ways.

- A sole holder at 16 kbit/s delivered everything within 27 s, and the shop had had a gap by then.
- A still slower one caused a gap that claimed that no peer had the payments.
- If most outbound peers never answered, no gap came at all.

**Cause.** Each peer had a fixed time, whatever was left of the shop's 30 s. Its silence then counted as a denial. But that time began only once half of the outbound peers had answered.

**Fix.** A peer that delivers at any speed has until 27 s after the block. Peers that have sat on a request for 15 s count towards the half, while the line is calm and no source brings a backlog.
A gap that a connected peer has not denied has `"awaited": true`. Its sales follow if they come.

That takes one real answer. Without that condition, an older reproduction got a false gap in 11 runs of 16: after a flood, its only peer took 31 s to deliver.

A new `reason` was rejected. Programs that know `missed-payments`, such as the example processor, would have taken it for a wider gap.

**What is left.** A peer that pays the chain's fee for 4,000 bytes a second [still puts a gap off](stranger-put-off-gap.md). It looks exactly like an honest holder, whose payments the promise forbids to call a gap.
Holders at 12 kbit/s or less [had another bug](slow-holder-seemed-dead.md).

**Cost.** A stranger that hands over one payment every 10 s gets a gap put off to 29 s.

**Test.** `Gaps.NoneIsReportedForWhatASlowSoleHolder…`, `Gaps.OneForWhatAHolderIsTooSlow…`, `Gaps.PeersThatWithhold…` and `test_a_gap_that_a_peer_has_not_denied…`.
