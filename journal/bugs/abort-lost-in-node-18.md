# Under Node.js 18, the TypeScript client could hang on a dead connection

**Found by.** `make test` in a clean root, which has Debian's own Node.js 18. It had only been run with Node.js 20.

**How it showed.** `test_it_retries_a_large_batch…` failed every time. The client stayed on a dead connection for as long as the other end kept it open, and then gave up.

**Cause.** The client ends a silent request by aborting it. In Node.js 18, `fetch` no longer notices an abort once garbage has been collected, and an idle process soon collects.
A script of five lines shows that. A shop's stream of events relies on the same abort.

**Fix.** The client stops waiting by itself, whatever `fetch` does, and cancels the body.
A tester of the fix found that a stream whose answer came late stayed open for good. Such an answer is now cancelled too.

That left an unanswered connection open, which kept the process from ending. The fault is in undici 5.15, which Debian 12 ships: it holds its own `AbortController` only weakly. conda-forge's Node.js 18.20.5 does not show it.
The client now keeps alive each controller that `fetch` makes.

**Cost.** For the length of that call, in which no other code runs, the global `AbortController` is a stand-in.

**Tests.** `test_it_leaves_a_dead_connection…`, `test_it_closes_an_answer_that_comes_after…` and `test_it_can_abort_a_fetch…`, which work under any version.
