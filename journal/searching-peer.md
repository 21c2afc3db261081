# The searching peer

An audit broke two promises that our own hostile peers had never touched. Those peers wrap an honest relay and follow a script,
so they only try what we had thought of. The searching peer is a client of its own, and runs
[a small program](../lab/adversary/search/attack_program.hpp) that is decoded from bytes. A search tries many programs.
