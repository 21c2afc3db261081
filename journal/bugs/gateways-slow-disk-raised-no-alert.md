# A gateway's slow disk raised no alert

**Found by.** Running each alert in Prometheus, against a real node in its condition. The other fourteen fired when they should, and at no other node.

**How it showed.** A gateway whose syncs hung raised `LarkspurRefusingWallets`, but not `LarkspurDiskSlow`.

**Cause.** Its guests' waits went into a histogram that no metric showed.

**Fix.** They are counted with those of the node's own wallets.

**Cost.** None.

**Test.** tests/process/test_alert_rules.py. It runs the rules sixty times as fast, and holds none for over 5 s. `promtool` checks their true times.
