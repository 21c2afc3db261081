# Ciphers, codecs and sends leave the deciding thread

## The problem

A public node with 120 peers took 50 to 59 µs of its deciding thread for each payment, and so failed at 15,000 a second.
[The profile](study-capacity.md) gave 33 of those to encoding, ciphers, hashes of ids and sockets. None of that decides anything.

## The options

| option | why, or why not |
| --- | --- |
| Threads that own the sockets, with queues to the deciding thread | Not built. Every message would cross threads, and waking a thread costs the waker 16 µs here. A home node has about 125 packets a second, so it would need a second way, and links that move between the two. |
| **The loop keeps waiting on the sockets, and the work is a job** | Chosen. The signature workers already shared their time fairly, and already left a light load to the loop. So they became [one pool](../src/link/worker_pool.hpp) for both. |
