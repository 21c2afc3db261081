# An older wallet program went on paying from a newer file

**Found by.** The tenth outside check.

**How it showed.** The program of `185ce3b3` could not see a bump or a cancellation.

**Cause.** It passes over lines that it does not know. The first clients likewise erase unknown members.

**Fix.** Before its first new line, the command changes the file's first word in place. Every older program demands the old one. The clients' book lacks `spends`, which older clients demand.

**Cost.** No way back to an older program. Their messages call the file unreadable, so don't follow their advice to mend it.

**Test.** `test_the_command_lines_old_file…` and `test_an_old_book_keeps…`.
