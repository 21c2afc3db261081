// A gateway's GET /v1/ids and GET /v1/payments: what it has published under the first bits of a key.
//
// An answer has at most 1,000 ids or 256 payments, and about 96 KiB. A search looks at no more rows than
// twice the first of those, however many keys somebody has ground to share a prefix. Searches take turns, a
// few dozen rows at a time.
//
// All states in an answer are those of one committed ledger. So no search goes on in the middle of a step.
// Asking the ledger instead, as a lookup does, would let a stranger order a thousand reads of the disk.
//
// A cursor is a batch's number and a place in that batch. One that names no batch of this run is refused, so
// a wallet never misses an entry without being told. It also counts the bulletin's gaps.
#pragma once

#include "node/gateway/bulletin.hpp"
#include "node/http/http.hpp"

namespace larkspur {

struct PrefixQuery {
  struct Cursor {
    Bulletin::BatchNumber batch = 0;
    std::uint32_t row = 0;
    std::uint32_t list : 8 = 0;
    std::uint32_t gaps : 24 = 0;  // that its reader has been told of
  };
  enum class From : std::uint8_t { kOldest, kCursor, kNow, kNewestBackwards };

  Bulletin::List list = Bulletin::List::kIds;
  Recipient prefix{};
  std::size_t bits = 0;
  std::size_t limit = 0;
  From from = From::kOldest;
  Cursor cursor{};
  Duration wait{};  // for a match, if there is none yet

  static std::span<const std::string_view> parameters(Bulletin::List list);
  static tl::expected<PrefixQuery, BadField> parse(const HttpRequest& request, Bulletin::List list);
  // Resume the server's bodies after each batch and each step. The response must not outlive the bulletin.
  HttpResponse answer(const Bulletin& bulletin) const;
};

}  // namespace larkspur
