# Whether senders stay hidden, on fresh seeds

Three scenarios once let spies who only listen name 22 to 44% of the senders. [The cure](bugs/silence-taken-for-a-black-hole.md) was checked again after the last changes to the stem.

## In the simulator

Each row is five seeds that nobody had tuned on, with every estimator. The figures are the best one's. The scenarios are in tests/known_issues/scenarios.

| scenario | commit | seeds | hit rate | precision | late payments in a run |
| --- | --- | --- | --- | --- | --- |
| `uneven-delays` | `96436352` | 8301 to 8305 | 10.1 to 12.1% | 9.3 to 11.7% | 0 |
| | `0aab5b68` | 8501 to 8505 | 9.7 to 12.1% | 9.0 to 12.1% | 0 |
| `spike-on-thin-lines` | `96436352` | 8301 to 8305 | 13.8 to 15.8% | 13.4 to 15.1% | 0 |
| | `0aab5b68` | 8501 to 8505 | 13.4 to 15.4% | 12.4 to 15.4% | 0 |
| `late-blocks-after-a-restart` | `96436352` | 8301 to 8305 | 12.5 to 14.8% | 14.9 to 18.0% | 268 to 317 |
| | `0aab5b68` | 8501 to 8505 | 11.6 to 15.2% | 14.4 to 17.7% | 278 to 300 |

Seeds 8401 to 8405 were run in between, at `fa06b677`. Their highest figure was 17.3%.

So the fifth promise holds in all three. The second does not in the last: [payments wait for the hops' blocks](bugs/left-open-in-timing.md#cases-with-no-page-of-their-own), which is a known issue.

## On real nodes

tests/process/test_senders_stay_hidden.py taps a home node's links, and counts its launches and third hops. Its stories are starts, pauses, catch-ups, repeats, bumps, forks, late blocks and short outages.
It counted none of either in a life of 100 stories at `fa06b677`, nor in one of 60 at `0aab5b68`. The cores were busy with other work.

## What these do not cover

With honest hops, a sender still launches [when a spike suddenly brings it several times what its line carries](bugs/long-thin-spell-ended-in-a-launch.md#left-open). So it can [when its disk runs short](bugs/doomed-payment-showed-its-sender.md), or [when both hops' blocks are over 4 s late](bugs/left-open-in-privacy.md).
