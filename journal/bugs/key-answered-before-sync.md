# A new key was answered before it was on disk

**Found by.** The review of `3fb37f5`.

**How it showed.** On a slow disk, the first request for a key's events got `200` before the key was synced. A crash then forgot the key, though the shop had been told that it was followed.

**Cause.** A stream sent its head at once, and so did a page that began with `unknown-cursor`.

**Fix.** No answer begins before the key is on disk. After 2 s the request gets `503 events-pending`.

**Test.** `test_no_request_for_a_new_key_succeeds_before_the_key_is_on_disk` in `tests/process/test_events.py`.
