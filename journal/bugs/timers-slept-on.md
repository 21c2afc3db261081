# After a suspend, payments through a proxy were not sent again

**Found by.** A tester of other fixes, on real nodes whose clocks were moved as a suspend moves them.

**How it showed.** A payment's first attempt was lost. The next was due after 10 s, but took 18 s or much longer, in six runs of ten. One payment was still `relaying` 40 minutes after its expiry.

**Cause.** An `Alarm` keeps its time by a clock that counts sleep, but waited on a timer that does not. After a sleep its time lay in the past, so it ignored every new one until the old wait had run out.

**Fix.** It waits a second at most, and then looks at the clock again. That holds for every alarm. It costs each that is set one wake-up a second.

**Test.** `Alarm.RingsSoonAfterTheMachineHasSleptThroughItsTime`.
