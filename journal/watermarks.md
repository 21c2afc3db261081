# Sources date what they tell

## The problem

A sender that has not heard of its payment must tell a black hole from a queue. Only tallies could, and each source gives one every 2 s.
So the 27 payments that met two black holes [waited about 2 s for them](where-the-time-goes.md#why-the-last-were-last). Short timers with no such check named 26.8% on thin lines.
