# A guest's payment was unknown, and then `seen` by nobody

**Found by.** An outside record of clients' requests at `a106f72f`.

**How it showed.** The node's own API said `404` for a payment that its gateway had just acknowledged. A gateway with no peer then called it `seen`.

**Cause.** The lookup ignored a guest's record and went by the pool, where the gateway had put the payment itself. A repeat at the own API, and the send proxy, also took that entry for a witness.

**Fix.** The own API answers from a guest's record as from any other, and it needs the same witnesses. When the outbox gives up a record, the keepers of guests' and of proxied payments now let go of it too. A clock that was put back could otherwise have had it sent with no record.

**Test.** `test_a_guests_payment_is_seen_once_a_peer_holds_it_and_no_sooner`, `GuestsOnDisk.OneThatTheGatewayLaunchedIsSeenOnlyWithAWitnessThoughTheOwnWalletRepeatsIt` and `Guests.OneThatTheOutboxHasGivenUpIsNotSentWhenTheClockGoesBack`.
