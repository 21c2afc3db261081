# A second reading of the relay's fixes

**Checked.** At `28ab8073`: most of the source changes of `93de8043`, `591774dd`, `bf09d255`, `8c37deb2` and `4c0ed365` were read, and the tests of `d4af8491`. No real node was run. The changes for thin lines and the dated message were not read.

**Finds.** None. So small a check is little evidence that there are none.

**What held.** In the simulator, `wrong-clocks-on-a-chain` and `thin-public-upload` broke no promise on seeds 9101 to 9103, here and at `54622ff0`. Neither judges privacy, and neither was shown to reach the fixes.
`late-blocks-after-a-restart` was cut off after 60 s in all six runs, and gave no result.

**Changed tests.** Of the removed lines in `93de8043`, `591774dd`, `bf09d255`, `4c0ed365` and `d4af8491`, none loosens a test.

| test | verdict |
| --- | --- |
| `return-beside-a-backlog`, seed 2, must now pass | stricter |
| Gaps across round trips of over a second must now be in time, in 21 cases | stricter |
| A slow holder's gaps: all `awaited` with an older holder, none with a new one | as strict; the expected failure stays for older holders |
| The booted stranger is no longer an expected failure | stricter, by the removed lines and the journal; the new body was not read |

**Leads, from reading alone.**

1. R4, R7, R24: in `Hearing::lag_explains`, two hops that say *unable* stop any payment's time for 20 s while the clock is in doubt, however far off its expiry is. `4c0ed365` caused that, and its journal page gives it as a cost. Try: no excuse if the peers' clocks all leave the payment time.
2. `OwnPayments::look_at` acquits the blamed hops of a payment that is not in the pool and has expired or is no longer accepted. That seems to include a hop which did swallow it. New in `4c0ed365`.
3. `AgreedClock::peers_` is cleared only when the doubt ends. If `Links::outbound_clocks` later gives nothing, the word of peers that have gone still rules. So liars' time may outlast their links, if the honest peers that follow are older or in doubt. New in `93de8043`.
4. `Links::outbound_clocks` needs only most peers to have spoken. An honest peer that is older, or in doubt, gives no clock, and so has no veto over a majority of liars (B3). "One honest peer is enough" seems to need that condition. New in `93de8043`.
