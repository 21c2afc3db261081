// What the relay needs to know about a blockchain. To relay a new chain's transactions, derive one class from
// `Chain`, and write `read` and `verify`:
//
//   class MyChain final : public larkspur::Chain {
//    public:
//     MyChain() : Chain({.network = {'m', 'i', 'n', 'e'}, .min_size = 112, .max_size = 1024}) {}
//     std::optional<larkspur::Header> read(larkspur::ByteView bytes) const override;
//     bool verify(const larkspur::RawTx& transaction) const override;
//   };
//
// A transaction is valid if it can be read, passes `check`, has an acceptable expiry and passes `verify`.
// A peer that sends one that fails `read`, `check` or `verify` is disconnected. So these three must depend on
// the bytes alone, and give the same answer on every node. Rules that depend on the chain's state belong in a
// `Policy`, which a chain may do without.
//
// A `Chain` is called from several threads, so it should not change after it is made. In particular a node
// runs `check` and `verify` on all its cores at once. They must be thread-safe, and so must any library that
// they call. A `Policy` is only ever called from one thread.
#pragma once

#include "larkspur/layout.hpp"
#include "larkspur/policy.hpp"

namespace larkspur {

// Nodes with different names refuse each other's links and data folders. Use four printable characters.
using NetworkName = std::array<char, 4>;

// Whom a transaction pays, in the same form as a `Sender`.
using Recipient = Sender;

// The members that a chain adds to a transaction's JSON in the HTTP API. Each is written as a string.
class JsonFields {
 public:
  explicit JsonFields(std::string& out) : out_(out) {}

  void text(std::string_view name, std::string_view utf8);
  void hex(std::string_view name, ByteView bytes);
  // In decimal. JSON's own numbers lose digits beyond 53 bits.
  void number(std::string_view name, std::uint64_t value);

 private:
  std::string& out_;
};

class Chain {
 public:
  // No chain may have larger transactions than this.
  static constexpr std::size_t kLargestSize = 16 << 10;
  static constexpr std::size_t kMostLanes = 32;

  struct Traits {
    NetworkName network{};
    std::size_t min_size = 1;  // of a transaction, in bytes
    std::size_t max_size = 1024;
    // Set this only if the id is a hash of every byte, the signature included. The relay may then turn away
    // spam without checking its signature. If the id leaves the signature out, a forgery can have the id of a
    // real transaction, so the relay checks each body before it remembers anything about that id.
    // So it is off by default. The work that it saves was not measured. journal/embedding.md
    bool id_covers_all_bytes = false;
    // Optional. With it, links send transactions in fewer bytes.
    // Larkspur's 300 bytes become 275, or 236 when keys repeat. Off, since only the chain knows its fields.
    // Give one if your transactions begin with fields of fixed sizes. journal/compact-encoding.md
    Layout layout{};
  };

  // Throws std::invalid_argument unless 0 < min_size <= max_size <= kLargestSize, and the layout is within
  // its limits.
  explicit Chain(const Traits& traits);
  virtual ~Chain() = default;

  const Traits& traits() const { return traits_; }
  // How the relay calls `read`, with any number of bytes.
  std::optional<Header> read_within_limits(ByteView bytes) const;

  // Reads the transaction that `bytes` begin with. Messages carry transactions end to end, with no lengths,
  // so more may follow it: `Header::size` says where it ends, and the id must cover nothing beyond that.
  // Returns nothing if they begin with no whole transaction. They come from strangers, and all that is known
  // of them is that there are from `min_size` to `max_size`.
  virtual std::optional<Header> read(ByteView bytes) const = 0;

  // Any further rules that are cheap to test, for a transaction that `read` has accepted.
  virtual std::optional<Invalid> check(const RawTx& /*transaction*/) const { return std::nullopt; }

  // Whether its sender has signed it. This is the costly part, so it comes last and is skipped for repeats.
  virtual bool verify(const RawTx& transaction) const = 0;
  // Write these two if several signatures are cheaper to check together. `verify_many` is given from one to
  // `lanes` transactions, which may be `kMostLanes` at most. Each verdict must be what `verify` would say.
  virtual std::size_t lanes() const { return 1; }
  virtual void verify_many(std::span<const RawTx> transactions, std::span<bool> verdicts) const;

  // Each relay calls this once. The default is `Policy` itself.
  virtual std::unique_ptr<Policy> make_policy(const Policy::Context& context) const;

  // The rest are optional, and only a node's HTTP API uses them. They are given valid transactions.

  // The key by which the API filters the pool's feed and a shop's stream. By default there is none.
  virtual std::optional<Recipient> recipient(const RawTx& /*transaction*/) const { return std::nullopt; }
  // The members that the API shows beside `id`, `expiry` and `hex`. The default is `sender`, `conflict_key`
  // and any `recipient`.
  virtual void describe(const RawTx& transaction, JsonFields& fields) const;
  // Whether the sender's account shows that the chain has used this conflict key. A wallet's transaction
  // that has not reached the pool is then reported as replaced, even if the node never saw its rival. This
  // does nothing to the pool's entries: only the `Policy` can replace those. If yours does so by
  // accounts, write this too. It tells the node which of them an incomplete snapshot may have confirmed.
  virtual bool is_spent(const Header& /*header*/, const PolicyData& /*account*/) const { return false; }
  // Whether a no from `is_spent` proves that a conflict key is unused. If not, the node can't tell what
  // skipped blocks have confirmed, and keeps each confirmed entry in memory to know its rivals. The default
  // is right for a chain with no `is_spent`, and for one whose accounts count their sequence numbers.
  virtual bool accounts_show_spends() const { return is_spent({}, {UINT64_MAX, UINT64_MAX}); }

 private:
  Traits traits_;
};

}  // namespace larkspur
