# A storage was judged by its reads, and used by its writes

**Found by.** An outside check of the last cures at `b652f526`.

**How it showed.** A TypeScript storage ignored names, and only one of its methods returned promises. With `getItem`, a kill as `pay` returned paid twice. With `setItem`, equal orders were refused after every clean run.

**Cause.** One test looked at `getItem`, and all the rest at `setItem`.

**Fix.** All go by `setItem`. The check's script passes both ways.

**Test.** `test_an_asynchronous_storage_that_ignores_names…` has the second case.
