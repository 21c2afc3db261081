# Wallets in ordinary set-ups

**Problem.** Scripts that set up what people really have found faults that no test had: a proxy with TLS and a path, a home folder on NFS or SMB, a name with two addresses at the far end of a slow line.
Two others, the evicted book and the edited order id, were [cured already](wrong-answers.md) as W41 and W42, and their scripts show no fault.

## The command line's HTTP

It refused a gateway below a path, and `--api` took no `https`, though both clients take either.

| option | verdict |
| --- | --- |
| libcurl for HTTP, TLS and SOCKS | It would delete about 150 lines. But Debian 12's `libcurl.a` needs `gssapi_krb5`, and `libkrb5-dev` has no static library. So the tarball's program could not be linked from Debian's packages. |
| libcurl in the package, and Beast in the tarball | Two ways to do one thing, and the tarball's is the less tested. |
| Keep Beast, with one `ServerUrl` for nodes and gateways | Chosen. A node's stream had bypassed TLS, which no caller could reach until now. |

Two paths on one server are refused as gateways, since the wallet would count one party as two witnesses.

## Python's connections

Each request dialled anew, and over TLS loaded all the system's authorities. urllib3 would pool them, but the gateway's reader needs the socket for its deadline, and a hidden retry would be a wrong answer:
`may_travel` counts each try of a payment. So [the pool](../clients/python/larkspur/connections.py) is ours, and only a `GET` is repeated when a kept connection ends under it.
After a busy answer all connections go, so that a balancer can choose another node. At a gateway only polls share one, as before.

`bench/client_calls.py`, against `c800241b`'s clients in turns, three times each, on three cores of a busy machine. TLS is nginx on loopback.

| milliseconds | before | after |
| --- | --- | --- |
| Python, a lookup over TLS | 34 to 38 | 0.4 to 0.6 |
| Python, a payment over TLS | 37 to 41 | 2.6 to 4.0 |
| Python, a lookup in plain HTTP | 0.31 to 0.40 | 0.27 to 0.39 |
| Python, a payment in plain HTTP, most of which is the node's | 2.1 | 2.1 |
| TypeScript, a lookup over TLS | 1.2 to 1.3 | 1.1 to 1.5 |
| TypeScript, a payment over TLS | 2.7 to 3.9 | 2.7 to 3.9 |

Twenty sales that wait over TLS took 2.3 cores and 668 connections, and now take 0.04 and 14. Two hundred in plain HTTP leave 63 ports resting, where they used up all 28,000.

What remains is the book. Each `Wallet.pay` reads and writes all of it, so in Python it took 11 ms with no earlier order, 48 ms with 1,000 and 430 ms with 10,000, on a disk in memory. A cure needs a new format.

## TypeScript and a far name

Node.js 20 gives each address but the last 250 ms to connect, and `fetch` has no option for that.

| option | verdict |
| --- | --- |
| Only name the cause | A satellite's user still can't pay. It is done too, for Node.js 20.0 to 20.15, which has no `getBuiltinModule`. |
| An agent of undici's | A dependency that browsers must not load, and it would pass by the program's own proxy. |
| Raise the limit after a failure | If the last address drops all packets, there is no such failure to see. |
| Raise the process's limit to 1 s while a request of ours awaits its answer | Chosen. A first address that drops all packets now costs 1 s of a gateway's 3, where it cost 0.25. |

The first test blocked the event loop in place of a slow line, and passed with any limit. It now delays the `connect` itself.

## Locks

NFS locks only a descriptor that is open for writing, and on SMB a lock bars all other descriptors. A lock on a second file would be simplest, but older programs lock the wallet itself.
So the wallet is read through the descriptor that holds the lock, and a command that is barred waits for a shared one. A preloaded library applies those rules in the tests. No real share was tried.

## A request for payment

Bitcoin's URIs let a reader pass over fields that it does not know. Here the memo names the order, so `memo=fish&chips` or `meno=17` would pay and buy nothing. All three readers refuse those, and a bare `#`.
`+` is read as a space, since that is what `urlencode` and `URLSearchParams` write.

## The tarball's links

Following every link would have shipped the journal and much of the source. The tarball now has the clients and examples, and any other link becomes the file's name.
