# After a sleep, expired payments kept the pool full

**Found by.** The review of `3fb37f5`.

**How it showed.** A home node slept for ten minutes, in which its whole pool expired. For two minutes after it woke, the expired payments kept their room, and new ones did not fit.

**Cause.** Any step of the wall clock beyond one minute was taken for a leap, and was believed only after two minutes.

**Fix.** A step is a leap only if the monotonic clock, which counts a sleep, has not moved as far. It costs nothing.
A paused virtual machine whose monotonic clock stood still cannot be told from a leap, and still waits the two minutes.

**Test.** `Expiry.ASleepIsNoLeapOfTheClockThoughALeapDuringASleepIs`.
