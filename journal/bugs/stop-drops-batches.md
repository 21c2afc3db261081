# Stopping a node left batches half taken and unanswered

**Found by.** The review of `3fb37f5`.

## How it showed

After SIGTERM a wallet got no answer to its batch, or a part of one, though the node had kept some of its payments.

## Cause

The event loop stopped once no single payment waited for the disk. The rest of a batch could still be in the queue, and a long answer takes several turns to write.

## Fix

The server now stops last. It closes idle connections and streams, and waits until every request that it has taken is answered and written. What a batch had not begun is told `queue-full`.

The cost: stopping takes up to 2 s longer if a client does not read, or a block waits for a hung disk.

## Test

`test_a_batch_that_is_under_way_when_the_node_is_told_to_stop_gets_its_whole_answer`, `HttpServer.StopsOnlyOnceWhatItOwesIsWritten` and `HttpServer.StopsThoughAnAnswerNeverComes`.
