# A post that was given up dropped the block that had overtaken it

**Found by.** An outside check of the shops at `a106f72f`.

**How it showed.** A node was paused during a fork. The chain gave up a post on a new connection, and sent the standing block on one that was open already. The node took the standing block and then went back to the dropped one. The example shop shipped unpaid.

**Cause.** A post whose client has closed may drop no block that overtook it. But it was dated by when its connection was accepted, and it had sat in the listen queue behind hundreds of others.

**Fix.** A connection is dated by the last moment at which the listen queue was seen empty, which is never later than it was made. The server looks after each accept, and as it answers a block.
Refusing every closed post would have been simpler, but a poster that closes its side after each post could then never reorganise.

**Cost.** One `poll` for each connection and each block. Such a poster may get a `503` for a fork while other connections queue, and then posts again.

**Test.** `test_a_post_that_was_given_up_in_the_listen_queue_drops_no_later_block` and `test_a_poster_that_closes_its_side_after_each_post_can_drop_blocks`.
