# A power cut lost a wallet's list of gateways

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** New roles were drawn after the key had been shown.

**Cause.** The list was not synced.

**Fix.** It is, with its folder, before any gateway learns the key.

**Cost.** Two syncs when it changes.

**Test.** `test_the_list_and_its_folder_are_synced…`.
