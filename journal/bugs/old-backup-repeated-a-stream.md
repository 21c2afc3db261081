# A backup from before an upgrade played a shop's stream again

**Found by.** An outside check of the operator's tools at `96436352`.

**How it showed.** A backup of `3fb37f5` or `185ce3b3` was unpacked over the upgraded folder. A shop's cursor stayed good, and all its old events came again under new `seq`s, with no gap.

**Cause.** The old files have other names than today's, so both were there. The upgrade ran again, and added the old events to the newer log.

**Fix.** An upgrade that finds old events first removes those of today's format, in the same staged change. A cursor that the backup never had then gets `unknown-cursor`, as after any restore. The newer outbox stays, since it may hold acknowledged payments.

**Cost.** None.

**Test.** `OldFolder.UnpackedOverItsOwnUpgradeItTellsNoEventTwice`.
