# The processor lost a wiped spare in silence

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** On `lark`, the spare lost its folder and made a new token. When the first node failed too, the processor shipped nothing and said nothing.

**Cause.** The examples read the token once. `Watch` goes on without a node that fails, and the processor never looked at its `failures`.

**Fix.** A client's token may be a function, which is asked again after a `401`. The examples give one that reads the file. Asking at each request broke a file that is a pipe, as a check of this fix showed. The processor prints each failure of a node, and each return.

An outside check at `96436352` found that it could not start while the spare had no token's file. It now goes on without that node, unless none has one.

**Cost.** None.

**Test.** `test_the_processor_tells_of_a_failed_node…` in tests/process/test_failover.py, and `test_the_processor_starts_while_its_spare…`.
