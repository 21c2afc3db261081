# Wallets are refused while both first hops are away

**Found by.** A reading of the documents at `a106f72f`. It is still open.

**How it showed.** While public nodes restart, 2 to 13% of valid payments get `first-hop-away`, for up to 20 s. The pool is not full.

**Cause.** The refusal is meant. Each further hop is another chance of a spy.

**What was tried.** With `protocol.first_hop_wait = 0`, a node acknowledges, and sends by its reserve. This is `scenarios/rolling-restarts.toml` at `54622ff0`, on fresh seeds.

| seed | named with the refusal | named without it |
| --- | --- | --- |
| 9101 | 17.2% | 19.0% |
| 9102 | not run | 14.2% |
| 9103 | 19.3% | **22.9%** |
| 9104 | not run | 19.0% |

On seed 9101 a wallet that tries again waited 8.6 s at p99, and 18 s at most. Without the refusal that was 6.2 and 7.6 s.

**Fix.** None. Without the refusal, one seed of four breaks the fifth promise, so it stays. An operator who would rather have no refusals can set that key.

**Test.** `KnownIssue.FewWalletsAreRefused…` is expected to fail.
