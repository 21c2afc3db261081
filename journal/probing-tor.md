# Probing Tor without flooding its log

A node with `--send-proxy` learns that Tor works again only from a visit that is answered, so it probes. An idle node made a Tor
that could not fetch its first directory log 10,592 lines in 20 s. The manual sends the operator to that very log.

## The cause

All the lines were one notice. Such a Tor holds each request, and at every new one logs a line for each that it holds. A probe
stays open for 10 s, so *r* probes a second cost 10 *r*² lines a second. Eight gave 640, exactly as measured.

## Options

The figures are Tor 0.4.9's lines in a node's first 20 s, with three seeds and no route out.

| the pace of probes | lines | |
| --- | --- | --- |
| 24 at once, then 8 a second | 10,592 | As released. |
| Each open probe puts off the next by 125 ms, unless somebody waits; 8 at once in a doubt | 384 | A mistake let the other 16 begin when the proxy was called down. |
| The same, without that mistake | 291 to 296 | |
| The same, with 4 at once | 305 to 369 | A wrong guess: the burst was not the cost. The 15 open questions to the seeds were. |
| Each open visit of any kind puts off the next probe; 4 at once | 180 to 236 | Chosen, and simpler. |
| Always one a second | not run | Wallets must be served within 5 s of Tor's return, and many probes go to nodes that are away. |
| A fixed number open | not run | They time out together, which leaves a node blind for 10 s after a partition heals. |

The chosen rule settles at 0.9 probes a second when they hang, and keeps the full pace when they fail at once, which costs
Tor's log nothing. A proxy that takes connections again still gets 24 at once.

A waiting payment or a refused wallet brings back the full pace, and with it the flood, for about six minutes at most. That is deliberate: a
payment's deadline counts from Tor's return. `swarm --set network.send_proxy=0.3` checks that side. Of 3,000 fresh seeds two broke a promise, and both do so in `185ce3b3` too. [Their causes](reviewed-checks.md#two-seeds-with-a-send-proxy) were known.

## What Tor's replies mean

Reply 2, "not allowed", was told as "the proxy refused, or does not speak SOCKS5". Tor gives it when one exit's policy forbids one address.
Each reply counts against that one visit. We tried holding reply 7, and a hang-up before the request, against the proxy at once. One such visit then had wallets refused, and cost
every key its circuits. The node's own test, each second, finds a proxy that turns everybody away. `tests/process/beside_tor.py` gets replies from a real Tor. Those that need a running onion service are tested only from Tor's list of codes.
