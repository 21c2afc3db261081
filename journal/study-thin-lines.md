# Study: one window for a thin line

At `185ce3b3`, 52 known issues were about late payments. Reading them showed 11 in which nothing bounds or orders a node's upload, and 5 in which some other delay passes for congestion.

The node had 21 rules about congestion. Nearly all rested on one signal: how long a peer takes to answer. That is the sum of our two queues, the route, and the peer's upload, CPU and honesty.
Most of the rules tried to take that sum apart again.

## The prototype

It uses a better signal: how many bytes of each link the far kernel has acknowledged. That needs no new message, and leaves out the peer's CPU.

- Each link, and the whole line, may have in flight what it lately delivered in 1.5 round trips plus a target queue. The targets are 500 and 200 ms.
- The promptest outbound peer speaks for the line, so no single peer can feign a queue.
- Small probes go on while a window is shut. If their delay stays the same, it is distance.
- One scheduler serves all links: control, own stems, relayed stems, fresh payments, and then backlogs.

It is not in this repository. It was tuned on these same tests, and each figure is one run on real TCP with BBR, on cores that were nearly full. Seconds are the slowest payment's.

| test | `185ce3b3` | the prototype | the old rules merely off |
| --- | --- | --- | --- |
| An upload falls to 0.7 Mbit/s | 157 to 1,731 late | 5.3 s | |
| A distant node's upload falls | 1,782 late, or 4.2 s | 5.8 s | |
| Peers vary their delay | about 3,000 late | 5.0 s | 5.3 s |
| A spell of loss | 4.5 to 17.5 s | 2.7 to 4.2 s | 6.6 to 7.0 s |
| Seven greedy peers | 34 to 39 s | 4.6 to 5.2 s | 15.3 s |
| An echo, with the honest peer far away | 87 to 204 late | none late | |
| An echo, on a thin line | 3,293 late | 94 to 680 late | |
| One greedy peer | 6.0 s | 6.1 s | |
| The only peer moves away | 14,597 late | 1,844 late | 1,242 late |
| A far peer pauses | 13.0 s | **19.6 s** | 15.3 s |
| A sender's own backlog | 10.1 s | **14.5 s** | |
| A return to a thin line: deep / shallow queue | 18.1 / 16.4 s | 6.1 s / **never** | |

So it cured six tests, and made three worse. In two of the six the old rules were themselves the cause. It also broke 18 of the relay's 846 tests. Some of those only pin the old rules, and some are real losses.

## What went wrong on the way

- **Receipts as messages were not enough.** Bytes for a peer that sends none wait unseen in the kernel. The probes pass them, so a queue looks like distance. Seven greedy peers then cost 31 s.
- **A round trip can't tell its two directions apart.** A node with one peer took that peer's queue for its own. So the line's window needs three peers.
- **Credit for the download, by delay, failed.** A shallow queue drops packets and shows no delay, so some payments never came.
- **A turn must reserve a whole message**, or a window is overshot several times over. And a node's own pause must not count as a delay.
- **BBR is part of the trouble.** When a bare connection's round trip grows to 1.1 s, its slowest bytes take 6 to 15 s, against 2.6 s with CUBIC. Under 2% loss it is the other way: 0.7 s against over 30.
- **QUIC would not help.** Its congestion control is also for each connection, and Tor needs TCP.

## The simulator hid all this

Its line had no loss, no congestion window and no modem's queue, and could not change its rate during a run. A public node with 0.7 Mbit/s had no late payment there, and 58 on real TCP.
The prototype's gain did not show there either.

Four risks were not tested. A hostile kernel can acknowledge bytes that it lacks. A peer may be able to time own stems by the windows. Through a proxy the acknowledgements are the proxy's.
And the prototype asks the kernel every 10 ms, at a cost that we did not measure.
