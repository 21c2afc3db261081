# The last part of a snapshot passed for the whole after a wipe

**Found by.** An attempt to break [the fix for old parts](old-parts-join-a-new-snapshot.md).

**How it showed.** A node was wiped between two parts of a snapshot from zeros. It took the last, and lacked the others' accounts. And wrong parts that a chain had given up on joined its next snapshot.

**Cause.** Nothing in a part said how many came before it. The node gets the same bytes in the right and the wrong case.

**Fix.** A part may give its number. The last is then joined with the newest of each lower number, and is refused if one is missing. A numbered part joins nothing that has no number.

**Cost.** A chain must send `part` to gain this. Demanding it would stop every chain that follows the last release's guide.

**Test.** `test_numbered_parts_show_that_one_was_lost…`.
