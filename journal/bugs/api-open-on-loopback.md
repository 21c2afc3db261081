# The private API was open to whatever reached loopback

**Found by.** Known at `a106f72f`, where the manual stated it as a limit. A reading of the changed checks found that `f4da73b1` had removed a guard and loosened its test.

**How it showed.** A bare `proxy_pass`, a TCP tunnel, an onion service or any user of the machine could use the API with no token. They learned which payments were the node's own, and could delete watches.

**Cause.** The node waived its token on loopback, and guessed from `Host` and proxies' headers whether a caller was really local. A tunnel adds no header, so no such guess can work. A forwarded request with no `Host` at all also passed for local.

**Fix.** The token is demanded everywhere, except at `/livez` and `/readyz`. Only a network that its program marks `for_tests` waives it on loopback, and there any proxy's header ends the waiver, whatever the `Host` and whichever caller it names.
A Unix socket was the other way. It would have kept other users out, but not a proxy that is pointed at it, and every client would have needed a second transport.

**Cost.** Programs on `lark`, and on embedders' networks, must send the token. Prometheus needs a copy of it. A browser's `EventSource` can't send one, so it needs a proxy that does.

**Test.** tests/process/test_defaults_on_lark.py asks directly, through a bare nginx and through a tunnel. `test_even_on_a_test_network_a_request_that_was_forwarded_needs_the_token` is the loosened test, restored and widened. `test_a_local_caller_needs_the_token_unless…` covers embedders.
