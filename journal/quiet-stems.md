# Own payments leave by quiet links

At `185ce3b3` a sender's first hop was one of its known peers. [The slowest payment took 5 s](study-slowest-payment.md), and [restarts named up to 42% of the senders](study-first-hops.md).
The relay now sends by two links that spies don't know. [Its rules](../docs/behaviour.md#the-stem) follow that study's prototype.
