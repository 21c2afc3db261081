# Restarts deleted a shop's events far below the promised 256 MiB

**Found by.** An outside check of the store at `a106f72f`.

**How it showed.** After 45 clean restarts a shop got `too-old`, though the files had never taken over 160 MiB.

**Cause.** 256 MiB was the size of the files at which cleaning began, and a small file counted as 4 MiB. Cleaning kept only half as many bytes of events. So anything that swelled the files cost events: restarts, but also small batches and large records.

**Fix.** The promised size is now what cleaning keeps, and the files may take twice that. So no cause of cleaning can cost a promised event. Carrying everything when only the number of files is too high would have cured one cause of the three.

A flood to a shop's own key still deletes its events beyond that bound, and the shop gets `too-old`. No finite disk can keep them all.

**Cost.** Up to 256 MiB more disk at a shop's node, and about 10 MB more memory for its indexes.

**Test.** `Cleaning.NoNumberOfRestartsCostsAnEventWithinThePromisedSize`.
