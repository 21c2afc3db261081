# A large batch never got through a slow link

**Found by.** A tester suspected it, and a test confirmed it.

**How it showed.** A batch of 1,000 payments took 7 s to reach the node. Both clients hung up after 5 s, and sent it again. On a link that is always so slow, no try can succeed.

**Cause.** The clients allowed every request 5 s. The node allows a batch a minute.

**Fix.** They allow one more second for each 4,000 bytes, up to a minute more.

**Cost.** A large batch takes that much longer to notice a node that hangs, even if the caller's timeout is shorter.

**Test.** `test_it_gives_a_large_batch_the_time_to_cross_a_slow_link`, for both clients.

**A fault of the fix.** A tester of it let a batch's first connection hang. That one try outlasted the 30 s for retries, so 300 payments all timed out.
The time for retries now grows by as much as a try does. So a large batch also takes longer to give up on a node that is down. `test_it_retries_a_large_batch…` tests that.
