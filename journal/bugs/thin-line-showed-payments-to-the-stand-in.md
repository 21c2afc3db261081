# On a thin line, a light wallet showed each payment to more gateways

**Found by.** A reading of the wallets' timeouts.

**How it showed.** At 32 kbit/s a checker's list took over the 3 s that a gateway has. The wallet took that for silence, and gave the payment to the other carriers. Through a tunnel to Tor, any request of the clients could take that long.

**Cause.** The part that had come was thrown away, though the newest ids come first. And only the command line knew when it used Tor.

**Fix.** A list that breaks off counts as one that was cut. A payment of 3 s ago is among the first 60 ids or so, which by arithmetic need about 16 kbit/s. The clients take `proxied`, for the command line's 20 s.
More time for every list would have let a hostile checker hold up a swallowed payment for that much longer.

**Cost.** None.

**Test.** `a_line_too_thin_for_a_whole_list…` and `test_a_client_that_goes_through_tor…`.
