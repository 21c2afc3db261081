# One slow job passed for a heavy load

**Found by.** `test_a_node_with_little_to_check_starts_no_worker`, which failed about one run in a hundred on overloaded cores.

**How it showed.** A node that had checked ten payments started a worker thread.

**Cause.** The load is the CPU time of the jobs. On a busy machine one small job was now and then charged over 5 ms, which is all that a light load may take at a stretch.

**Fix.** A job that the event loop did counts for half of that at most, unless the one before it was slow too. Capping every job left a load of slow signatures on the event loop for too long.

**Cost.** The event loop does one more slow job before it hands them over.

**Test.** `WorkerPool.OneJobThatSeemedSlow…`.
