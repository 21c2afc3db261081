# The testnet called payments lost when a node went by the chain's time

**Found by.** An outside check of the lab at `a106f72f`.

**How it showed.** Eight real nodes had a chain, clocks up to three minutes off, and no fault. The run lasted 50 s, and reported arrivals after 73 to 177 s.

**Cause.** The lab took a node's planned skew out of each entry's `at_ms`. But a node whose clock is over a minute off goes by the blocks' time, and has taken it out already.

**Fix.** The interfaces now say which clock `at_ms` is. Where blocks may overrule a node's clock, an entry whose claim fits the chain's time counts from when the lab first read it.
Only one that the node took just before a pause or a crash, too late to be read, counts from that stop.
Any other claim is held to the node's own clock, like every node's. The first fix believed no claim of such a node, and so checked none.
Taking the claim as true time was turned down. The chain's time is up to seconds slow, so that would have excused seconds of lateness.

**Cost.** Such a node's deliveries seem up to half a second later than they were. A claim by the chain's time is checked only to within 25 s, since that clock is as slow as the blocks are late.

**Test.** `test_nodes_that_go_by_the_chains_time…` and `test_a_node_whose_times_fit_neither…` in tests/process/test_testnet.py.
