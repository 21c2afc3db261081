# Over plain HTTP, one tab erased another's payment

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A frozen tab saved its older copy of the book. The other's order was then paid twice.

**Cause.** Browsers have locks only in a secure context, and the client went on without them.

**Fix.** In a browser without locks it refuses. Everywhere, it also refuses to save over a book that has changed since it was read. A transaction of IndexedDB can't stay open across a request, so it is no lock.

**Cost.** A page on another host needs HTTPS.

**Test.** `test_a_page_whose_tabs_cannot_take_turns…`.
