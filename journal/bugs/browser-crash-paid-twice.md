# A crash of the browser made the web wallet pay twice

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** Chromium was killed during "Sending…". The page then knew nothing of the payment, and the user entered it again.

**Cause.** Chromium writes `localStorage` seconds after `setItem` returns. Our guide recommended it.

**Fix.** Given `localStorage`, the client keeps its book in IndexedDB with `durability: "strict"`. It takes over an old book, and leaves a mark that older clients refuse. A new kind of storage to ask for would have left existing pages unsafe.

**Cost.** To forget a book, clear the site's data. `localStorage.clear()` no longer does.

**Test.** `test_an_order_outlasts_a_crash…` and `test_the_book_of_an_older_page…`.
