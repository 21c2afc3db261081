# A public node reads its pool once for all peers

With 120 peers the deciding thread read each entry's row 240 times, and counted a reference to its body 60 times.
Now peers share [pages of the log](../src/relay/fluff/exchange/log_pages.hpp), and [a push](../src/relay/fluff/exchange/push.hpp) only names places in them.
