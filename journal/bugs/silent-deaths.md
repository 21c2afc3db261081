# A node could die with nothing in its log

**Found by.** Already known at `3fb37f5`.

## How it showed

A home node was once found dead after a pause, with nothing in its log. It never recurred, so we looked for every way in which that could happen.

## Cause

The cause of that one death is still unknown. Two silent ways were left. The handler that writes a node's last words ran on the same stack, so it could not report an overflow of that stack. And it was set for only eight signals, while `SIGUSR1`, `SIGALRM` and many others end a process too.

## Fix

The handler has a stack of its own, and is set for every signal that would end the node. `SIGKILL` still leaves no line.
The workers, the HTTP threads and the disk's threads later got such a stack too. The threads that parse a block or read lists of bodies have none.

## Test

`LastWordsDeathTest.AnOverflowOfTheStackLeavesALine`, `LastWordsDeathTest.SoDoesOneOnAnotherThread` and `LastWordsDeathTest.SoDoesASignalThatWasMeantForAnotherProgram`.
