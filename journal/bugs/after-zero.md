# The operator's guide gave shops a cursor that the node refuses

**Found by.** The review of `3fb37f5`.

**How it showed.** docs/operators/operating.md told shops to read again with `after=0`. `/v1/events` answers that with `400`.

**Cause.** The text was written for `/v1/pool`, whose cursor is a number.

**Fix.** It says to give no `after`, which suits both.

**Test.** `test_no_document_gives_shops_a_number_for_a_cursor`, in tests/tree/test_tree.py.
