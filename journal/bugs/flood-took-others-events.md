# A flood to one shop cost the others their events

**Found by.** Already known at `3fb37f5`.

**How it showed.** A payer sent one key a flood of payments. Another shop on the same node, which was away meanwhile, got the gap `too-old` in place of its one sale.

**Cause.** All keys share one log, and its oldest file was deleted whole.

**Fix.** Half of the log's 128 MiB is shared out evenly among the keys, and what one does not need goes to the others. Before a file is deleted, the events in it that lie within their key's share are copied to the newest file.
The log's own thread reads and writes them. They keep their cursors. The cost is up to 64 MiB more writing for each pass through the log, and a flooded key keeps less. A node with one key copies next to nothing.
The `events-*` files have a new kind of record.

A key that is flooded itself still loses its oldest events, and is told so. No bounded disk can keep them all.

**Test.** `ShopEvents.AFloodToOneShopCostsAnotherNoneOfItsEvents`, and the test after it. An older test demanded that a quiet shop loses its first event, and now demands that it keeps it.
