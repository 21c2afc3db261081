# No alert read a gateway's refusals

**Found by.** An outside check of the operator's tools at `a106f72f`.

**How it showed.** A gateway kept saying `queue-full`, and `LarkspurRefusingWallets` could not fire.

**Cause.** A gateway counts its answers in a metric of its own, which the rule did not name.

**Fix.** The rule reads both.

**Cost.** A stranger that keeps paying beyond its cap can now set the alert off.

**Test.** "lasting refusals alert" in tests/data/alerts_test.yml.
