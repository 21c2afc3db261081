# The command line could not reach named gateways on a poor line

**Found by.** An outside check at `a106f72f`, which started from other projects' bugs.

**How it showed.** With IPv6 dropped, or the first name server down, "no gateway can be used".

**Cause.** One deadline of 3 s covered the look-up and all addresses.

**Fix.** It starts after the look-up, and anew for each of two addresses of each family.

**Cost.** A dead gateway with many addresses costs up to 12 s.

**Test.** `test_a_slow_look_up…`.
