# shop.mjs saved no first cursor, and misread a price

**Found by.** Two outside checks at `a106f72f`.

**How it showed.** A shop with no sale yet was stopped, and its node lost its disk. It missed its first sale with no gap. It also read `YWI==25` as the order `YWI` at a price of 0.

**Cause.** It saved its books only for a sale or a gap. It split each argument at every `=`.

**Fix.** It saves its first cursor. It splits at the last `=`, and demands digits.

**Cost.** One sync.

**Test.** `test_the_javascript_shop_saves_a_cursor_before_its_first_sale_of_an_order_of_any_name`.
