# A stranger's stems got an honest relay banned by its next hop

**Found by.** An outside check of the core at `1e7d734a`.

**How it showed.** A stranger sent 24,000 stems, one to a message. The relay's hop banned it, and a payment that the relay had acknowledged had not got out 100 s later.

**Cause.** A stem is free, but its frame cost the link 21 bytes. The stranger spread that over twelve links, and the relay paid it all on one. Launches had the same fault.

**Fix.** At a public node, the frame of a message with transactions is free. The transactions are charged as before.

**Cost.** A flooder gets up to 13% more bytes for its budget. An older hop still bans such a relay.

**Test.** `HonestCosts.ARelayMaySendEachStemInAMessageOfItsOwn` and `HonestCosts.ARelayMaySendEachLaunchInAMessageOfItsOwn`.
