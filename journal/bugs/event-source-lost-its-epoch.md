# A stream of the pool lost its epoch when it resumed

**Found by.** An outside check of users' reports at `a106f72f`.

**How it showed.** A reader that resumed with the same URL and `Last-Event-ID`, as a browser does, got `200` from a wiped node, and missed 10 of 12 entries. With a named epoch, a second plain restart gave a false `409`.

**Cause.** An id was a bare `seq`, and the epoch came only from the URL.

**Fix.** With `epoch`, an id is `EPOCH-SEQ`, and replaces both parameters.

A reader that gives no `epoch` still can't be told. `seq` must count from 1, so `after=10` from a reader of the old pool is the same request as from a reader of the new one.

**Cost.** A program that asks for `epoch`, and reads a stream's id as a number, must take the entry's `seq` instead.

**Test.** `test_a_reader_notices_a_wiped_or_restored_pool_but_not_a_restart`.
