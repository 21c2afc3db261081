# A tutorial waited for ever for a chain that had not started

**Found by.** A search for why the test of the shops' tutorial once seemed to run for minutes. That run left no record, so this may not have been its cause.

**How it showed.** If `larkspur-lab dev` fails, as when a node already has its port, the next line never ends. The test gave up after 400 s.

**Cause.** Four pages waited for `dev.json`, and never looked whether its writer was alive.

**Fix.** The loop ends when the program does.

**What did not show.** The test took 34 to 35 s in each of 14 runs, 8 of them beside busy loops. The page's other waits with no end are for the chain's start and for a payment's `seen`.
On one busy core, 120 starts each took about 4 s or less, and 480 of the cheat's payments were each seen in about 2 s.

**Cost.** None.

**Test.** `test_a_tutorial_does_not_wait_for_a_chain…`.
