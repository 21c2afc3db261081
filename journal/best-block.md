# Choosing the best block

## The problem

A maker of blocks had to copy and sort the pool, and find the gaps in nonces itself. The node should fill a block of 20,000 from a million in 100 ms. But its deciding thread has only a few tenths of a microsecond to spare for each payment.

## The choice

A sorted index was not built. A tree of a million has several dependent cache misses in each insertion and removal, at [370 ns each](study-capacity.md), and every node would pay that whether or not it makes blocks.
Instead each payer has 16 bytes in one array, for the first payment that a block could take of it. A request passes over the array, and sorts only the best.

Filling a pool with a million payments of 608,000 payers cost the deciding thread 4.07, 4.15 and 3.89 µs each before, and 4.38, 4.46 and 4.44 after, in alternate runs on a busy machine. That includes other changes of the same day. A profile gives the index's own functions 0.06 µs of it, and 0.10 more when a block takes the payment out. On a quiet machine it was 5.00, 5.22 and 5.41 before, and 5.17, 5.48 and 5.48 after. Memory went from 469 to 484 MiB.

## The answer cost more than the choice

A block of 20,000 is 18 MB of JSON, and its bodies lie in 75 files. These are medians on two busy cores, so read them to about 20%.

| step | to the last byte | on the deciding thread |
| --- | --- | --- |
| At first | 265 ms | 182 ms |
| Pieces of 320 KiB that are never copied, since each fresh page is a fault; hex written in place | 123 to 136 | 106 to 120 |
| Each body written as it is read, and no visit to a payer that has one payment | lost in the noise | 117; for ids alone 81, from 99 |
| [Other threads](../src/store/pool/detached_bodies.hpp) read, hash and write | 134 | 39 |
| The benchmark's client reads into one buffer | 85 to 103 | 35 |

Two cores are then the limit, since the client shares them.
