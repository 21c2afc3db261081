# The tests lost their ports to other sockets

**Found by.** The review of `3fb37f5`.

**How it showed.** `make test` failed in a clean clone with "Address already in use", in `test_cluster.py`. The sanitizer tests then never ran.

**Cause.** Several tests let the kernel choose a port, closed it, and hoped to get it back. So did every restart of a node.
Meanwhile the kernel could give that port to any other socket, and the tests open thousands at once.

**Fix.** [tests/process/ports.py](../../tests/process/ports.py) takes ports from below the kernel's range, and holds a lock for each until the test ends.
The tests in `tests/promises` and `tests/testnet` keep the port bound, without listening, for as long as they need it. No program changed, and it costs nothing.

**Test.** `test_a_node_and_a_proxy_come_back_on_ports_that_the_kernel_gives_to_nobody_else` and
`test_another_process_cannot_claim_a_port_on_which_nothing_listens_yet`, in tests/process/test_ports.py.
