# After a crash, `--data` led to another node

**Found by.** A tester of the clients, on real nodes.

**How it showed.** A test node was killed, and another node on the machine took its API port. `wallet pay --data` with the first node's folder then paid through the second.
That could be real money in place of test money, or a direct link in place of Tor.

**Cause.** The commands believed `api.address`, which only a clean stop or the next start removes.

**Fix.** The node holds a lock on that file, and the commands believe it only while it is locked. The file is locked before it gets its name, so a command can't get in a starting node's way.
A probe of the folder's own lock could have.

**Cost.** One descriptor. `--data` does not find a running node of an older version; `--api` does.

**Test.** `test_commands_do_not_take_another_node_for_the_one_that_was_killed_in_a_folder`, in tests/process/test_cli.py.
