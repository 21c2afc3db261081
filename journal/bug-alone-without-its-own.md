# A public node that is cut off alone lacks its own payments

**Found by.** The outside check, in the plan `absence` with seed 9901.

**How it showed.** A public node had no peer for 294 s. Its wallets' payments stayed `relaying`, and were in no pool until a few seconds after the heal. The second promise holds on every side of a partition, however small.

**Cause.** A node launches nothing for want of peers. Whatever is in its pool is shown to the first peer that comes, which would name the sender.

**Still open.** No cure has been built. It would take a pool entry that local readers see and peers do not. Nothing is lost, and no other node is late.

**Test.** `KnownIssue.APublicNodeThatIsCutOffAloneHoldsItsOwnPaymentInTime`.
