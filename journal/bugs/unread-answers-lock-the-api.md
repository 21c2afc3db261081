# A stranger could keep wallets out of the API

**Found by.** The review of `3fb37f5`.

## How it showed

A caller with no token filled every connection of an API that was off loopback, and left its `401`s unread. Every wallet was then hung up on.

## Cause

A newcomer could push out only a connection that was waiting for a request. One whose answer was being written counted as busy, for a minute.

## Fix

A connection may be pushed out whenever it is the client that the node waits for. That includes the end of an answer. A `401` or `403` also closes the connection, so a stranger can't pile answers up.

The cost: a client that was refused must connect again.

## Test

`HttpServer.ClientsThatLeaveTheirAnswersUnreadKeepNobodyOut` and `HttpServer.ACallerWithoutTheTokenGetsOneAnswerForEachConnection`.

## What that left

A stranger's flood of idle connections still pushed out a wallet's keep-alive connection, perhaps just as it sent a payment. Now a connection counts as a stranger's until a request of it has passed the check of access. While strangers have half of the room, a newcomer pushes out one of them.

The test is `HttpServer.AFloodOfIdleConnectionsDoesNotPushOutAClientThatHasBeenServed`.
