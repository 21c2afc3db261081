# A seed that was given by name counted as two gateways

**Found by.** An outside check at `a106f72f`, which started from other projects' bugs.

**How it showed.** A wallet saved four gateways for two machines.

**Cause.** A search finds a seed under its name, and under the address that others give.

**Fix.** The wallet drops a seed's name that leads to another of its gateways. That mends saved lists too, which a change to the search would not.

**Cost.** Through a proxy no name is looked up, so [it has to guess](proxy-struck-out-gateways.md).

**Test.** `test_a_seed_that_is_known_by_name…`.
