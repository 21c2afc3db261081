# A shop saw sales late after an absence of seven minutes

This is open. It breaks S8. No cure was tried.

**Found by.** The last outside check, in soak `absence` 15013. It is find 4 of [the sixth check](../outside-checks/sixth.md).

**How it showed.** Two of 14 nodes were away for 405 s, at 400 payments a second. One had crashed, and one was cut off. They came back 16 s apart.
A shop must see its confirmed sales within 30 s of its node's return. These two saw 4,429 later than that. One took up to 43 s, and the other over a minute.

**What is known.** It showed in one run, whose three cores were full at the time. With one node of nine away for as long, all sales came within 24 s.
In the simulator, two nodes of nine crashed for 405 s under a like load. No promise was broken.

**What is not known.** The cause was not traced. It may be only the shortage of CPU. But there is more to fetch after a longer absence, and 24 s leaves little room.
We don't know at what length an idle machine misses the deadline.

**Test.** `test_a_shop_that_was_away_for_minutes…` runs that plan, and is expected to fail. It may pass on a machine with more cores.
It counts only late sales, since the plan also meets [a public node that is cut off alone](alone-without-its-own.md).
The test itself has not been run. The plan takes eight minutes, and judging it can take longer.
