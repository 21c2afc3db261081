# A returning node did not begin with all that was on its way when it left

**Found by.** A trace of `crash-among-slow-links`, and of a partition at the peak.

**How it showed.** 103 payments were up to 11.7 s late at nodes that had crashed together with their senders. That was put down to [payments that nothing marks](old-payment-timed-as-new.md). But all were from the last 0.3 s before the crash, which [`LeftOff`](../newest-first.md#what-was-on-its-way-comes-first) should bring first.

**Cause.** The peer listed the wrong stretch, at both ends. `LeftOff` had no test.

- It reckoned three seconds by the present rate. The spike was over by then, so those were 0.4 s of it. A crash loses more than that of a pool.
- It began at the newest entry that the node had named. But pools take entries in different orders, so the node also lacked some earlier ones. Those came last of all.

**Fix.** A public node notes where its log ended in each second. The stretch goes by that, and begins about 0.6 s earlier.

**Cost.** Up to 34 kB of marks at a public node. At the peak, each peer lists about 2,000 more ids.

**What is left.** On seeds 1 to 3, one, five and one payments are up to 0.53 s late. They are at nodes whose lines of 3 Mbit/s need most of the 10 s for that stretch alone.
The peer also knows no rate from before its own start, and then goes by the present one.

**Test.** `CatchUp.BeginsWithWhatWasOnItsWay…`. `test_a_crash_in_a_spike…` is still expected to fail with seed 5, where one payment is 1.3 s late. The other seeds from 1 to 6 now pass.
