# The testnet called payments lost when a node went by the chain's time

**Found by.** An outside check of the lab at `a106f72f`.

**How it showed.** Eight real nodes had a chain, clocks up to three minutes off, and no fault. The run lasted 50 s, and reported arrivals after 73 to 177 s.

**Cause.** The lab took a node's planned skew out of each entry's `at_ms`. But a node whose clock is over a minute off goes by the blocks' time, and has taken it out already.

**Fix.** The interfaces now say which clock `at_ms` is. Where blocks may overrule a node's clock, the lab does not believe its claims: an entry counts from when the lab first read it.
Only one that the node took just before a pause or a crash, too late to be read, counts from that stop.
Taking the claim as true time was turned down. The chain's time is up to seconds slow, so that would have excused seconds of lateness.

**Cost.** Such a node's deliveries seem up to half a second later than they were. Nothing checks that its entries show within a second of their `at_ms`.

**Test.** `test_nodes_that_go_by_the_chains_time…` in tests/process/test_testnet.py.
