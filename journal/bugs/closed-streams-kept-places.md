# Closed streams kept readers out

**Found by.** A tester of the clients.

**How it showed.** A client opened and closed 512 streams, one after another. For 20 s every reader got `503 too-many-readers`.

**Cause.** The server reads nothing during a stream. It noticed a closed one only when a write failed, which was the second heartbeat.

**Fix.** Once a second, it asks the kernel whether each stream's reader has closed its side.

**Cost.** A reader that closes only its sending side loses its stream.

**Test.** `test_a_stream_that_its_reader_has_closed_gives_up_its_place`.
