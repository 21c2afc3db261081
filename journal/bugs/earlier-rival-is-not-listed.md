# `/v1/pool?payee=` does not list a rival that came first

**Found by.** An outside check of shops and makers of blocks at `a106f72f`.

**How it showed.** The guide said "only payments to this key, and their rivals". A rival that reached the pool before the sale had no entry.

**Cause.** It was designed so, and the guide did not say it. The list goes "in order of delivery". When the rival came, nothing tied it to the key, so a live reader has passed its `seq`.

**Fix.** None in the node. The sale's own entry names that rival in `conflicts`, and the guide now says so.
It could be listed for readers that have yet to pass it. But then what a reader gets would depend on when it resumes, and a live one would still lack it.
A second reader held that against the promise, "lists every payment to that key and their rivals", and found no exception for a reader from the start. So it stays open, and `test_a_reader_from_the_start_gets_a_rival…` is expected to fail.

**Cost.** None.

**Test.** `test_a_shop_hears_of_a_second_spend_that_pays_somebody_else_once_and_wherever_it_resumes` holds the list to this.
