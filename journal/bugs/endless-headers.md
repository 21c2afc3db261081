# One request could take gigabytes, and large bodies had no limit together

**Found by.** The review of `3fb37f5`.

## How it showed

A caller with no token streamed headers without end, and the node kept them all. Reading the code showed more of the kind. Each of 8,192 connections could hold a batch of 2 MiB or a block of 64 MiB, or leave a long answer unread.

## Cause

The parser applies its limit on headers to what it is shown at once. A caller that ended each read just inside a field started the count again. Every other limit was for one connection, and none was for all.

## Fix

The server counts a request's head itself, and allows 100 fields, since even an empty one takes about 100 bytes. Large bodies are charged to a budget for their path, from their head until their answer. Batches and blocks have one each, so wallets can't keep the chain out. Unread answers have a third. A newcomer that does not fit pushes out connections that have stalled. If there are none, it gets `503`. Unanswered batches may list 24,000 payments in all.

The cost: with over 128 MiB of batches arriving at once, the oldest lose their connections and must be sent again.

## Test

In `tests/node/http_server_test.cpp`: `CountsHeadersHoweverTheyAreCutUp`, `RefusesThousandsOfEmptyFields`, `UnreadAnswersHaveOneLimitTogether`, `LargeBodiesOfOnePathHaveOneLimitTogetherUntilTheyAreAnswered` and `ALargeBodyThatNeverComesMakesWayForOneThatDoes`.
