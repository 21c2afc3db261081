# A gateway with a stale ledger made wallets call a funded payer unfunded

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** The own gateway got no blocks, and said so. The wallets believed its balance.

**Cause.** They ignored `watching`.

**Fix.** They ask once more, and then ask the stand-in. If no ledger is `watching`, the error is `ledger-behind`, and `wallet status` has a note.

**Cost.** The stand-in learns the key while the own gateway is behind.

**Test.** `test_the_stand_in_gives_the_account…`.
