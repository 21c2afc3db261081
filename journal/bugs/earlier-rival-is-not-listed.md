# `/v1/pool?payee=` does not list a rival that came first

**Found by.** An outside check of shops and makers of blocks at `a106f72f`.

**How it showed.** The guide said "only payments to this key, and their rivals". A rival that reached the pool before the sale had no entry.

**Cause.** It was designed so, in order that all readers get the same list. When the rival came, nothing tied it to the key, so a live reader has passed its `seq`.

**Fix.** It is listed for every reader that has yet to pass it. A live reader still finds it in the sale's `conflicts`, since `seq` can't go back. At first only the guide was changed, but the promise has no exception for a reader from the start.

**Cost.** What a reader gets depends on when it reads.

**Test.** `test_a_shop_hears_of_a_second_spend_that_pays_somebody_else_once_and_wherever_it_resumes`.
