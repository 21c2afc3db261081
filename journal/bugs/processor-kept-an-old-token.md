# The processor lost a wiped spare in silence

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** On `lark`, the spare lost its folder and made a new token. When the first node failed too, the processor shipped nothing and said nothing.

**Cause.** The examples read the token once. `Watch` goes on without a node that fails, and the processor never looked at its `failures`.

**Fix.** A client's token may be a function, and the examples give one that reads the file. The processor prints each failure of a node, and each return.

**Cost.** A file is read for each request.

**Test.** `test_the_processor_tells_of_a_failed_node…` in tests/process/test_failover.py.
