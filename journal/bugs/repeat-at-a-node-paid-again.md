# The command line repeated an unconfirmed order at its own node

**Found by.** A comparison of the three wallets' code at `a106f72f`.

**How it showed.** A user who saw no money arrive ran the command again, and paid twice. The clients refused.

**Cause.** The check applied only through gateways.

**Fix.** It applies everywhere.

**Cost.** A script that pays equal orders in a row needs `--order` or `--again`.

**Test.** `test_an_unconfirmed_order_is_repeated_only_with_again…`.
