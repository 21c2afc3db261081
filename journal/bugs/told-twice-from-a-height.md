# A sale that changed between two pages was told twice

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** A reader with `from_height` got `seen` twice for a sale that a block confirmed between its pages.

**Cause.** Each page listed the open sales afresh, and moved the cursor's time of listing. A sale that had been shown, and had changed before that time, then looked like one that was never listed.

**Fix.** The cursor keeps the first time. A later page shows all events up to its own list before it goes on with that list. So a sale has been shown exactly if the list has passed it.
Rebuilding the first list would also do. But each page would read all events since the first, and a long walk on a busy watch might never end.

**Cost.** On a busy watch, new events come before the rest of the open sales.

**Test.** `test_a_sale_that_changes_between_two_pages…`. The store's model has lost its excuse for it.
