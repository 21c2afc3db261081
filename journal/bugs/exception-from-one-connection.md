# One request could end the process

**Found by.** The review of `3fb37f5`.

## How it showed

A chunked batch with a trailer of 64 KiB made the node exit.

## Cause

The parser has no limit on trailers, and throws when a field is too long to store. Nothing between it and `main` caught that. The same went for any exception over a peer's message.

## Fix

The parser is shown at most 16 KiB at a time, so it refuses such a trailer. An exception in the parser, a handler or a streamed body now closes that connection, with no answer. One in a link's turn to read or write closes that link. One from a submission gives `queue-full`, which tells the wallet to send the same bytes again. Each is logged as `exception`, and the fuzzer fails on any.

The cost: the node goes on with whatever state the failed step left. An exception that belongs to no connection, such as one from a timer, [makes the node start again](exception-in-a-timer.md).

## Test

`HttpServer.RefusesALongTrailerAndTakesAShortOne`, `HttpServer.AnExceptionClosesOneConnectionAndNoMore` and `PeerLinks.AnExceptionOverOnePeersMessageClosesThatLinkAlone`.

## What that left

Catching an exception is safe only if it leaves nothing half done. A block whose parser could get no thread stayed first in its queue, so the node ran on and never took another block. Now such a block is parsed on the event loop.

Three exceptions were thrown outside any connection's turn, and still ended the process: from the block parser, from a chain's `read` of a batch, and from a chain's `verify` on a worker. The first two now give `queue-full`. The third counts as no verdict, so the relay checks again in the turn of the connection that is to blame.

A caught exception would also have hidden a bug from the tests of real nodes, which used to see the crash. They now fail if a node's log has one.

The tests are in tests/node/api_test.cpp. None makes the block parser throw, which takes a lack of memory.
