# An editor's save lost the payment of a running command

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** The file was saved by a rename while `wallet pay` ran. After a lost answer, the retry paid again.

**Cause.** The command locked and appended to a file that no longer had the name.

**Fix.** After the lock and after each append, it checks that its file still has the name. If not, it locks the new one, and goes on only if that says the same. Failing outright would have lost the last line, which comes after the report.

**Cost.** One more sync, of the folder. Text that an editor read before a later payment is still an old copy.

**Test.** `test_an_editor_may_save_the_file…`.
