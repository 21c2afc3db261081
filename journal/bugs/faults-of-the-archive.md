# The archive slowed a start, and let repeats take too much

**Found by.** A review of the fix for [a wrong clock](wrong-clock-took-own-payments.md).

**How it showed.** A review of [the archive](wrong-clock-took-own-payments.md) found four faults.

- A start read every copy, at 1 to 2 µs each. After 71 minutes of 3,000 own payments a second, that is 4 GB and up to 25 s, even if nearly all had expired. A node has 30 s to catch up.
- A node refused to start on an outbox from before the archive, and advised removing it. That would have lost acknowledged payments.
- Wallets that repeated what peers had brought could fill a short disk, until the node had no room left to relay.
- On a stalled disk, such repeats piled up in memory, each with its payment.

**Cause.** Only its contents said when a file's copies expire. The outbox's kinds of record had been numbered anew. And the rules for claims dated from when a claim took 16 bytes.

**Fix.** A finished file ends with a seal, which is its latest expiry. A start skips the files whose payments the pool has expired. They are still read if the clock goes back.
The copies that are left add about half to the time that the pool takes for the same payments.

The outbox has its old numbers again. What was in its reserve becomes ordinary payments. If it has claims, the pool drops nothing that it holds at that start.

A first repeat gets `pool-full` on a short disk, as any new payment does. It gets `queue-full` while 131,072 others wait for the disk.

**Test.** In the suite `Safekeeping`: `AStartReadsNoCopiesOfWhatThePoolHasExpiredYetTheyReturnWithTheClock`, `AnOutboxFromBeforeTheArchiveLosesNeitherItsClaimsNorItsReserve`,
`FirstRepeatsAreRefusedWhileThePoolStillHasRoomForPeers` and `OnlySoManyFirstRepeatsWaitForAStalledDisk`.
