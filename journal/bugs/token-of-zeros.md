# A power cut in the first start could leave a token of zeros

**Found by.** An outside check of leads at `a106f72f`.

**How it showed.** Every later start failed with `chain.token: is UTF-16, or no text at all`.

**Cause.** The token got its name before it was synced.

**Fix.** It is synced first. A file of zeros that an earlier version left is made anew.

**Cost.** None.

**Test.** `test_a_token_gets_its_name_only_once_it_is_synced`, and the test after it.
