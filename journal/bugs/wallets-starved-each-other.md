# The lying gateways' cases starved each other

**Found by.** A run of the suite on a loaded machine, in which TypeScript's wallet failed once.

**How it showed.** Held to one busy core, the test failed over 30 cases. Most said that an honest gateway gave no answer.

**Cause.** All cases began at once, each with its own copy of Node.js. A first `fetch` takes about 90 ms of CPU, and later ones 10. Together they kept each other past the 3 s that a wallet gives a gateway.

**Fix.** At most 16 cases run at once. No case or limit has changed.

**Cost.** The test takes about 40 s for each wallet. A machine that is loaded enough can still fail it.
A later try did not reach that load. All three wallets passed side by side on three cores with 9 busy loops, and with 36. Nine cases for each passed on one core with 50.

**Test.** `test_a_light_wallet_passes_every_case`.
