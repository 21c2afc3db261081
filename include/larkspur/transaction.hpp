// A transaction as the relay knows it: some bytes, and the header that its `Chain` has read from them.
//
// Received bytes are a `RawTx`. Only a check turns them into a `Transaction`, and only a `Transaction` can
// enter a pool, an outbox or a stem, so nothing unchecked is ever forwarded.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>

#include "larkspur/tx_id.hpp"

namespace larkspur {

class Chain;

// Whole minutes since the Unix epoch.
using Minute = std::uint32_t;

// The expiry of a transaction that is valid until this Unix time. It is rounded down, so the relay drops a
// transaction up to a minute early and never delivers one late.
constexpr Minute minute_of(std::uint64_t unix_seconds) {
  return static_cast<Minute>(std::min<std::uint64_t>(unix_seconds / 60, UINT32_MAX));
}

// Who signed a transaction: a public key, or a hash or a zero-padded form of whatever names an account.
using Sender = std::array<std::uint8_t, 32>;

// Two numbers that only the chain's own `Policy` gives a meaning to. The relay just keeps them.
using PolicyData = std::array<std::uint64_t, 2>;

// All that the relay knows of a transaction.
struct Header {
  // A cryptographic hash that covers at least all the fields below but `size`.
  TxId id;
  Sender sender{};
  // Two transactions conflict if they have the same sender and the same conflict key, and the chain confirms
  // at most one of them. On most chains this is the account's sequence number.
  std::uint64_t conflict_key = 0;
  // It has expired once this minute has begun. See `minute_of` and `ExpiryRange`.
  Minute expiry = 0;
  std::uint32_t size = 0;  // in bytes, with the signature
  PolicyData terms{};      // whatever the chain's `Policy` needs, such as an amount
};

// The expiries that are acceptable now, both ends included.
struct ExpiryRange {
  Minute earliest = 0;
  Minute latest = 0;

  static ExpiryRange from_wallet(Minute now) { return {now + 5, now + 60}; }
  static ExpiryRange from_peer(Minute now) { return {now + 1, now + 70}; }
};

enum class Invalid : std::uint8_t { kMalformed, kTooLarge, kWrongNetwork, kBadSignature, kBadExpiry };
std::string_view code(Invalid why);  // as the HTTP API spells it

// Bytes that claim to be a transaction. They never change, and are cheap to copy.
class RawTx {
 public:
  // Any bytes will do. Unless they are exactly one transaction of this chain, they are not `readable`.
  RawTx(const Chain& chain, Bytes bytes);
  // With the header that `Chain::read` gave for them.
  RawTx(const Header& header, ByteView bytes);

  RawTx(const RawTx& other)
      : body_(other.body_), size_(other.size_), readable_(other.readable_), counted_(other.counted_) {
    if (counted_) body_->references.fetch_add(1, std::memory_order_relaxed);
  }
  RawTx(RawTx&& other) noexcept
      : body_(other.body_),
        size_(other.size_),
        readable_(other.readable_),
        counted_(std::exchange(other.counted_, false)) {}
  RawTx& operator=(RawTx other) noexcept {
    std::swap(body_, other.body_);
    std::swap(size_, other.size_);
    std::swap(readable_, other.readable_);
    std::swap(counted_, other.counted_);
    return *this;
  }
  ~RawTx() {
    if (counted_) release(body_);
  }

  // If not, the id is a hash of the bytes, and the rest of the header is zero.
  bool readable() const { return readable_; }
  const Header& header() const { return body_->header; }
  const TxId& id() const { return body_->header.id; }
  ByteView bytes() const { return {reinterpret_cast<const std::uint8_t*>(body_ + 1), size_}; }
  std::size_t size() const { return size_; }

  // A hint that this thread will soon read the header and the first bytes, and copy it or let it go. Counting
  // a reference otherwise waits, with nothing else under way, for the core that last had the count.
  void prefetch() const {
    const auto* first = reinterpret_cast<const char*>(body_);
#ifdef __x86_64__
    asm volatile("prefetchw %a0" : : "p"(&body_->references));  // which g++ uses only if it is given a flag
#else
    __builtin_prefetch(&body_->references, /*rw=*/1);
#endif
    for (const std::size_t offset : {0, 48, 160}) __builtin_prefetch(first + offset);
  }

  // A copy that counts no references, so threads can pass it around for free. It must not outlive this one.
  RawTx borrow() const { return {body_, size_, readable_}; }

  // Lets a shell check signatures on other threads, before the relay is given the transaction. This calls
  // `Chain::verify`, unless a thread has done so already for this object or a copy of it. Returns false if
  // the transaction is known to be invalid.
  bool verify_ahead(const Chain& chain) const;
  // What `Chain::verify` said, if `verify_ahead` has called it. Waits for a call that is under way.
  std::optional<bool> verdict() const;

 private:
  friend class CheckGroup;
  enum class Signature : int { kUnchecked, kBeingChecked, kGood, kBad };
  // The bytes follow it, in the same allocation.
  struct Body {
    Header header;
    std::atomic<std::uint32_t> references = 1;
    std::atomic<Signature> signature = Signature::kUnchecked;
  };
  RawTx(Body* body, std::uint32_t size, bool readable)
      : body_(body), size_(size), readable_(readable), counted_(false) {}
  static void release(Body* body) noexcept;

  Body* body_;
  std::uint32_t size_;
  bool readable_;  // here, since the header shares a line with the count
  bool counted_ = true;
};

// Bytes that have passed every check of their chain.
class Transaction {
 public:
  // For bytes that this node checked, wrote to its own disk, and has read back under an intact checksum.
  static Transaction checked_earlier(RawTx raw) { return Transaction(std::move(raw)); }

  const RawTx& raw() const { return raw_; }
  const Header& header() const { return raw_.header(); }
  const TxId& id() const { return raw_.id(); }
  std::size_t size() const { return raw_.size(); }
  const Sender& sender() const { return header().sender; }
  std::uint64_t conflict_key() const { return header().conflict_key; }
  Minute expiry() const { return header().expiry; }

 private:
  explicit Transaction(RawTx raw) : raw_(std::move(raw)) {}

  RawTx raw_;
};

}  // namespace larkspur
