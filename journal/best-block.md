# Choosing the best block

## The problem

A maker of blocks had to copy and sort the pool, and find the gaps in nonces itself. The node should fill a block of 20,000 from a million in 100 ms. But its deciding thread has only a few tenths of a microsecond to spare for each payment.

## The choice

A sorted index was not built. A tree of a million has several dependent cache misses in each insertion and removal, at [370 ns each](study-capacity.md), and every node would pay that whether or not it makes blocks.
Instead each payer has 16 bytes in one array, for the first payment that a block could take of it. A request passes over the array, and sorts only the best.
