# A public node on a slow upload made thousands of payments late

**Found by.** The outside check of the promises.

**How it showed.** One public node had 1 Mbit/s of upload, in a network that carried 400 payments a second over real TCP. Its own payments were late by the thousand, and some took over a minute. It received late too.
The simulator shows the same, less badly.

**Cause.** Its peers asked it to push four times what its line carried, and it sent each launch to every public peer. The relay serves urgent messages first, but only within one link. The sockets of twenty links held many seconds of the line.
Its own stems, requests and keep-alives waited behind that. Links died, and each new one began with a whole tally.

**Fix.** `Upload`, which [one window](../upload-window.md) has since replaced, watches the answers of the outbound peers. When most are late, the node stops pushing and launches to two peers. If the queues last, it limits what it serves, and peers take turns.
If stems alone are too much, it drops those of others, whose senders have timers. None of this refuses a wallet. That still happens only when its own stems clog two links.

The costs: a node that is short of download or processor time may also stop pushing, for 5 s or more. A swamped node drops the stems of its busiest peers for 5 s at a time, so they try a second first hop. The limit itself [had a bug](limits-that-spread.md).

**What was tried.** Waiting until sockets blocked took 7 s on real TCP, and sometimes never happened: the kernel holds far more than the 16 KiB that it is asked to. Stopping the pushes without a limit left a queue of 2 s for good.

**What is left.** The first sign takes over a second, and what is written meanwhile must still drain. With 22 links the slowest payment then takes up to 9 s. With many more links on so slow a line it would be late.
The plan `uploads` passed three of its last five runs. One had 7 late at a home node, before its lists were paced as they are now. One had 3,354 late, after the public node restarted. It then sent at the full rate of its line for 15 s.
The cause is not traced. A node that is catching up asks for no ordinary tallies, and links that open behind a queue take it for distance. Either would hide the first sign.

**Test.** The suite `PublicUpload`, and `ThinUploads.OfPublicNodesMakeNoPaymentLate`. The plan `uploads` of [tests/soak](../../tests/soak/README.md) uses real TCP.
