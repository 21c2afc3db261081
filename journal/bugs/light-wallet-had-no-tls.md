# Anybody on the path could pose as all of the command line's gateways

**Found by.** The guide to light wallets, which admitted it.

**How it showed.** `--gateway https://…` was refused. So a Tor exit or a café's router could read the key, and be the two liars that it takes to fake a payment.

**Cause.** The command line spoke only plain HTTP.

**Fix.** It uses OpenSSL through Asio, also behind `--proxy`. It checks the chain of certificates against the system's authorities, and the name or IP address. Nothing turns that off.
The list of gateways remembers which have TLS, so a command that leaves out `https://` does not lose it. A gateway's role still follows from its address alone.

Gateways that a seed leads to still have no TLS. Whoever could change their answers could also pose as the seed.

**Cost.** The program links OpenSSL. Each request but a long poll has a handshake, within the same timeout.

**Test.** `test_gateway_tls.py`.
