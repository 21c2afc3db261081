# Tests that failed now and then

**Problem.** Three full runs of the 2,440 tests of real processes each had one or two failures, and never the same. Each test passed alone.

## A disk that all tests share

A node that can't sync a payment within its second refuses it, as it promises to. Hundreds of tests demand an acknowledgement, so any stall of the disk could fail one.
A cluster's test did fail so, with `refused_needlessly`, while another program's small syncs took 0.3 s.

**Decision.** The tests' files are in `/dev/shm`, as those of `tests/promises` already were. No test of real processes loses power on a real disk, and those that need a slow disk make one.
The C++ tests of the store still use the real disk, and `--basetemp` puts the others there.
