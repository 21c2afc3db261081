# On a machine that had ever slept, a node with a watch spun

**Found by.** An outside check of the store at `a106f72f`.

**How it showed.** One covered sale cost 8 s of CPU in 8 s.

**Cause.** The store's timers go by a clock that stands still in a suspend. Their alarm read one that does not, so it was always overdue.

**Fix.** The alarm reads the store's clock.

**Cost.** None.

**Test.** `test_a_sale_that_waits_to_be_safe_costs_no_cpu_on_a_machine_that_has_slept`.
