# Blocks without a time left a node with one clock

**Found by.** Known at `a106f72f`, where six failures stood in the limits because `time` was optional.

**How it showed.** With undated blocks and a clock that was minutes off, a node acknowledged payments that no peer would take, called good ones expired, and could stop the evidence of a rival on its way to a shop.

**Cause.** The node had nothing to hold its clock against.

**Fix.** A node that checks accounts refuses a block without `time`, unless its network is for tests. An embedder whose chain has no usable time says so with `blocks_lack_time`. Of a snapshot's parts only the last needs it, since only its time is used.
Peers' clocks were not taken as a second opinion: nobody is authenticated, so strangers would have a say in what is deleted.

This is half of the cure. Until its first blocks after a start, a node [still went by its own clock alone](time-that-nothing-bore-out.md).

**Cost.** A chain's software that sent no `time` must add it. Undated blocks on disk stay good.

**Test.** `test_a_block_without_time_is_refused`, `test_undated_blocks_do_for_an_open_ledger_and_stay_good_on_disk` and `test_a_chain_that_checks_accounts_must_date_its_blocks…`.
