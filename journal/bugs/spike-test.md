# The test of a spike blamed nodes for refusals during an overload

**Found by.** CI.

**How it showed.** `test_the_promises_hold[spike]` failed in CI. A node had refused 75 payments, 10.3 s into the run.

**Cause.** The test was wrong. It plans 9,000 payments a second from 6 s to 9 s, and excused refusals until 10 s. But one Python process can't always send that fast.
In that run it sent at most 5,945 a second, so the overload really lasted until about 10.5 s. A second run that logged the rate showed 5,000 a second at 10 s.
The test also shared the machine with a compiler and with the simulator, which slowed it further.

**Fix.** The excuse now ends one second after the overload's last payment was really sent. It is prolonged only if the wallets sent more than 3,000 a second over that whole time.
The load, the seed and the limits are as before. On a machine so slow that the wallets lag by seconds, less of the recovery is checked.
`make test` now runs nothing beside the tests of real nodes, which costs it about five minutes.

**Test.** `test_an_overload_lasts_for_as_long_as_wallets_really_send_more_than_the_peak`, in tests/promises/test_checker.py.
