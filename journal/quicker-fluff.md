# A launch is passed on at once

## The problem

[The study of the stem](study-slowest-payment.md) split the median payment's 0.59 s. It crossed seven links between public nodes, and waited 0.14 s for their timers.
Each public node has a slice pushed by one peer, so a payment starts out along a thin tree, and may go far the wrong way.

## What each change gains

normal.toml at full size, with 4 s of load, on seeds 48101 to 48103, which were not tuned on. The stem is still that of `916b2b2d`, with eight peers.

| | p50, s | p99, s | a home node's overhead on the wire | the network's |
| --- | --- | --- | --- | --- |
| before | 0.57 to 0.59 | 0.82 to 0.85 | 4.1% | 8.7% |
| batches of 10 ms between public nodes, and not 35 | 0.49 to 0.52 | 0.74 to 0.77 | 3.8% | 8.6% |
| two steps of relaunching alone | 0.47 to 0.49 | 0.69 to 0.74 | 3.9% | 11.8% |
| **both** | **0.44 to 0.46** | **0.66 to 0.70** | 3.8% | 11.9% |

The study tried the other forms. One step gained less. Two steps to inbound peers as well gained 0.04 s more, and doubled the network's overhead.

## The ration

Among 2,000 public nodes, each relaunches about one payment in 24. Among ten it would relaunch every one, to all its peers, and so would a node whose peer calls everything a launch.
So a node does it for one in 16 of its pool's entries at most. That is a share of the traffic, so it needs no other value at a higher rate. Whoever uses the ration up only takes the gain away at that node.

The step is in the byte that says which request a `Bodies` ends, so it costs nothing. A peer without the feature gets a plain body.

## What it costs

- **Spies are told who launched.** They could nearly tell before, from a body that they had not asked for. The lab's spies now read the step.
  On active-public with 1,400 nodes they named 15.4 to 16.6%, against 14.6 to 16.9% before, on the same three seeds.
- **Spies that fill slots cost more.** In those runs the network's overhead rose from 88 to 121%. The prototype, with no ration, had 140%. We did not measure how much of the rest is the smaller messages to each spy.
- A test said that a censor slows the median payment on 80 nodes. It no longer does, so the test now checks that the censor costs bytes.
