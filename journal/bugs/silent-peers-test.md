# A test of silent peers failed one time in twelve

**Found by.** The test itself, which failed now and then.

**How it showed.** `test_silent_peers_are_dropped_early_only_if_they_are_most_but_not_all[5-2.8]` saw a drop after 2.6 s. It failed 3 runs of 48 at `3fb37f5`, and 5 of 48 later.

**Cause.** The test was wrong. It demanded 2.8 s, but [the protocol](../../docs/protocol.md) also says that 2 s is enough for a peer whose answer is 0.6 s late. That applies when all five peers happen to be asked for a tally early.

**Fix.** The test works out the earliest moment that both rules allow, from when each peer was asked. Its tolerance is the same. No program changed.

**Test.** The same one, which then passed 96 runs of 96.
