# The web wallet lost a key that had been paid

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** The browser was killed within seconds of the set-up, or an older tab's set-up form was sent later. The page then had another key.

**Cause.** Only the book had moved to IndexedDB. The key was in `localStorage`, which is written late, and each set-up overwrote it.

**Fix.** The page adds its settings to IndexedDB, only if there are none, before it shows the key.

**Cost.** None.

**Test.** `test_the_key_outlasts_a_crash…`.
