# The API behind a proxy

On loopback the API needs no token. A reverse proxy on the same machine is on loopback too, so one line of nginx opened
the API to the world, and with it the list of the node's own payments. Nothing said so.

| option | outcome |
| --- | --- |
| Always demand the token | It breaks every released wallet, script and health check on loopback. |
| Refuse HTTP/1.0, which a bare `proxy_pass` speaks | It breaks proxies that check their own users, as the manual told them to, and `proxy_http_version 1.1` walks past it. |
| Demand the token of a request that says it was forwarded | Built in `94496e91`, and taken back. It too breaks proxies that check their own users, and a default nginx says nothing. |
| Let the token stand in for a loopback `Host` | Chosen. One line makes any proxy leave its users to the token, and nothing that worked before is refused. |
| Warn once of a tokenless request that was forwarded, or is in HTTP/1.0 | Chosen too. |

A tunnel, or an nginx that speaks HTTP/1.1 and adds no header, sends the same bytes as a local program. No rule can tell them apart, so
[the manual](../docs/operators/reverse-proxy.md) says it. The token now exists on loopback too. Before, a proxy that passed on its own `Host` was refused, with no way to be let in.

## Streams

nginx gathers an answer until its buffer is full, so a shop heard nothing in 20 s. `X-Accel-Buffering: no` alone cures that: the sale arrives in under 0.1 s, over HTTP/1.0 and 1.1.

## Descriptors

With 1,024 files, a node kept 888 for its disk and for inbound peers, even if it took none. Then 136 streams filled the API, and since a stream is never pushed out, everybody else was hung up on.
A home node now keeps nothing for inbound peers, which gives it all 512 readers. Readers get at most two thirds of the connections, which is 90 on a public node. And when every
connection awaits its answer, a newcomer waits in the kernel instead of being dropped. At the limit they are let in one a turn. In batches, each pushed out the one before it unread.
