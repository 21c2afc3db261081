// The one way from received bytes to a `Transaction`.
#pragma once

#include <tl/expected.hpp>

#include "larkspur/chain.hpp"

namespace larkspur {

// Checks the cheap rules first and the signature last, unless `RawTx::verify_ahead` has checked that.
tl::expected<Transaction, Invalid> validate(const Chain& chain, RawTx raw, ExpiryRange expiry);

}  // namespace larkspur
