# No long pause for a block or an expiry

## The problem

A node answers wallets on the thread that also keeps the pool. With a full pool, a block or a new minute could hold that thread for seconds.
