# The receiver decides what a full download brings

## The problem

A home node can't pace its pushers. When its download was full, three things went wrong, on [simulated TCP](simulated-tcp.md):

- With 1 Mbit/s in a spike of 2,200 payments a second, three nodes lost 26 links. Their own payments went down with those: 134 were late at the public nodes, and 8 had not come after a minute.
- After a return to 1.3 Mbit/s, fresh payments took 14 s.
- A pusher that was a second behind turned to offers. Those cost both ends more, just when neither had room.

The node's status said only that it was behind.

## What was tried, in order

Each row adds to the last one that was kept. All are one seed of the same two scenarios, on which they were tuned. The spike's three nodes have modems of 0.1, 1 and 3 s.

| step | links lost in the spike | its slowest own payment | slowest fresh payment after the return |
| --- | --- | --- | --- |
| Before | 26 | over 60 s | 14.5 s |
| *Not kept:* subscribe to fewer slices while all peers are late | 20 | 19.7 s | not read |
| *Not kept:* the same, and a pusher skips what is 5 s old | 24 | 18.2 s | 52 s |
| No pushes once most pushers are 2.5 s late. Until then, wait for them by their measured lag | 10 | 5.6 s | 41 s |
| One rate for the backlog, in place of each link's rests | 3 | 5.5 s | 38 s |
| An own payment that two peers offer is not sent again | 6 | 3.9 s | 26 s |
| A late pusher offers, and never skips. Small first pages, and [the newest first](newest-first.md) | 5 | 3.2 s | 10.9 s |
| A small first request for a backlog, and longer claims while answers are late | 4 | 2.7 s | 8.3 s |
| On a line that is too thin, offers are counted and not requested | 2 | 1.9 s | 8.0 s |

Last, TCP starves single connections on a full line. So from when pushes lag by a second until the node has caught up, a link may be silent for 10 s and not 5.
At first that began only once the line was found too thin. Three of six seeds of `too-thin.toml` lost a link then, and two still did.
So it is 30 s while the line is too thin and most peers speak.

## Wrong guesses

- **Fewer slices** seemed the natural dial. But a full line shows what it brings, and not what is wanted of it. So each cut was far too small, and links died first.
- **Skipping** what a pusher is late with left it to the tallies, which a long catch-up holds up for a minute.
- A node without pushes got a tenth of what its line could bring. We blamed the lists. It was the *upload*: own payments did not come back, so each was stemmed again and launched.
  That [had been guessed before](bugs/thin-sender-in-a-spike.md). The node now sends 2.0 MB where it sent 3.5.
- **Requesting what is offered** starved the offers, since answers go first. The node then took the network for quiet, and asked for pushes again.
- **Waiting up to 5 s for pushers** let seven slow peers of eight delay payments by over 7 s. It is now 2.5 s, outside a catch-up.
- **Late pushers** are not enough, since peers that are cut off are late too. A partition passed for a thin line. They must also have spoken lately.
- [The upload's window](upload-window.md) takes a full download's queue for its own, and refused a fifth of the payments. Taking a second off each receipt lost own payments on two seeds of three. Own stems now have a fixed room instead, and up to 2% are still refused.
  Granting that room once pushes lag by 0.5 or 0.25 s, and not 1 s, was no better: four and five seeds of six had refusals, against five.
- **Late answers are no proof of a thin line.** Seven peers that delay all by up to 2.9 s set off the alarm, and payments then took up to 12.6 s.
  `7480ac23` counted only the pushes' lag while any peer was prompt. Seven runs of ten were then under 7 s, but one was still late, and a node of `too-thin.toml` lost a link. So it was taken out again.

## What it costs

- Three hostile pushers of four and a hostile announcer can make a node take its line for too thin. It then stops watching, and gets payments by its honest peers' tallies, until it has shown that it keeps up.
- On such a line, two hostile announcers and a hostile first hop can hold an own payment back until the node's tallies finish.
- The node can't tell a thin line from full cores. Its log names both.
- A public node has none of this. Its peers turn to offers once it is 5 s behind.
