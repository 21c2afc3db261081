# What is left open on thin lines, in traffic and under attack

These [known issues](../../docs/known-issues.md) have no page of their own.

## Lines

| case | what was tried | test |
| --- | --- | --- |
| A public node restarts on an upload of 1 Mbit/s. | [An outside check](../outside-checks/first-four.md) found it, with payments of up to 82 s. [The upload's window](../upload-window.md) cured the steady state. But a new process knows no rate, and begins with a window that is wide enough for any usual burst. Saving the rate would hold back a node whose line has since been mended. There was no time to try that, or a narrower start. | `test_a_public_node_on_a_slow_upload…` |
| Round trips grow to over a second everywhere. | Seeds 1375 and 2054 of `swarm --lines` [showed it](../simulated-tcp.md#what-it-shows-of-todays-relay). The first came to pass by chance. With the seeds 1 to 40 its scenario has late payments in 9 runs at `96436352`. [Having all peers push on a slow way up](../one-way-delays.md) mended none. There was no time to trace them. | `test_round_trips_of_a_second_make…` |
| A spike takes three quarters of what lossy links carry. | [Spreading the pushes over all links](../lossy-links.md) keeps the promise. The test asks for one second, which was the design's aim. Nothing more was tried. | `EveryLinkTakesAShare…` |
| Busy wallets on thin uploads, on the ideal line. | `swarm --uploads` failed [3 seeds of 300](../upload-window.md#results). In [one other](far-returns.md#fresh-seeds-of-the-swarm), a black hole was the first hop of a busy public sender. There was no time to trace the pinned ones. | `test_rare_swarms_on_thin_uploads…` |

Nor was there time to trace the [four seeds of `scripts/fault-runs`](../results.md) that failed on an overloaded machine, or to try a cure for [short-lived payments between wrong clocks](late-between-wrong-clocks.md).

## Traffic on a quiet network

At 1, 10 and 100 payments a second, a home node [moved](../results.md) 454%, 90% and 34% more than the payments, headers included. An idle one moves 100 MB a day.
Nearly all of that is fixed: keep-alives and tallies. Each link [speaks both ways about every 2 s](../node-cost.md), and each frame travels with 66 bytes of headers and draws as many in acknowledgement.
Those periods are what finds a dead link, or a peer that withholds, within the promised 10 s. A quiet network has the same promise, so they were not lengthened. There was no time to try anything else.

`test_on_a_quiet_network_a_home_node…` shows it at 8 payments a second.

## Attacks

| case | why it stays | test |
| --- | --- | --- |
| Most of a node's peers feign lag. | [Lag is measured by what peers say](../admission-by-lag.md), and a true overload sends the same pulses. The floor of about 3,200 payments a second bounds the harm, and is above the peak. No cure was tried. | `PeersThatFeignLag…` |
| A next hop that runs the last release bans a relay for a stranger's stems. | That rule is in the older program, and goes with its upgrade. [A try at a test](left-open.md#what-did-not-show) did not bring it about. | none |

[Another page](admitted-attacks.md#still-open) has floods of handshakes, strangers at a node's own address or on its peers' uploads, and a cheat that keeps pools apart.
