# A large batch never got through a slow link

**Found by.** A tester suspected it, and a test confirmed it.

**How it showed.** A batch of 1,000 payments took 7 s to reach the node. Both clients hung up after 5 s, and sent it again. On a link that is always so slow, no try can succeed.

**Cause.** The clients allowed every request 5 s. The node allows a batch a minute.

**Fix.** They allow one more second for each 4,000 bytes, up to a minute more.

**Cost.** A large batch takes that much longer to notice a node that hangs, even if the caller's timeout is shorter.

**Test.** `test_it_gives_a_large_batch_the_time_to_cross_a_slow_link`, for both clients.
