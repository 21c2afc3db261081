// What the pool's payments offer for room in a block: a histogram, a suggested fee, and the best block.
//
// A payer's *run* is what a block could confirm of its spends: one of each nonce from the account's next on,
// for as long as its balance lasts. Of two rivals it has the one that pays more for each byte. A spend of the
// run bids no more than any before it, since it can't go without them.
//
// Nothing is kept in order, which would cost a few cache misses for each payment. Each payer has 16 bytes in
// one array, for the first spend of its run, and `best` passes over that. journal/best-block.md
#pragma once

#include "chain/fee_estimator.hpp"
#include "chain/payer_table.hpp"

namespace larkspur {

class FeeMarket {
 public:
  using Payer = PayerTable::Payer;

  FeeMarket(bool checks_balances, std::size_t min_size)
      : checks_balances_(checks_balances), min_size_(min_size) {}

  // The payer's pending spends have just gained this one.
  void added(Payer& payer, const Spend& spend);
  // Any other change to them goes between these two.
  void withdraw(Payer& payer) { recount(payer, -1); }
  void enter(Payer& payer) { recount(payer, 1); }
  // A hint that one of those will be called for the payer in this place.
  void prefetch(PayerTable::Place place) const {
    if (place < openings_.size()) prefetch_one(openings_[place]);
  }
  // The payers of a block that confirmed this many have been reviewed.
  void block_ended(std::size_t confirmed);

  // Of all pending spends, each by its own fee.
  const BytesByBand& histogram() const { return histogram_; }
  std::uint64_t suggested() const { return estimator_.suggested(); }
  // Fills a block. Each step takes the best-paying spend that could come next and still fits, and of equal
  // ones the oldest. It leaves out those that expire by that minute. `payers` are those that it was told of.
  // They are `reviewed` if no review is due.
  std::vector<Position> best(const PayerTable& payers, std::size_t bytes, Minute expired,
                             bool reviewed) const;

 private:
  struct Bid {
    double rate = 0;
    Position position : 48 = 0;
    std::uint64_t size : 15 = 0;  // 0 if there is none
    bool plain : 1 = false;       // its payer has no other, and will be reviewed before it expires

    static Bid of(const SpendsByNonce::Entry& entry);
    bool beats(const Bid& other) const {
      return rate != other.rate ? rate > other.rate : position < other.position;
    }
  };
  class Openings;

  bool affords(const Payer& payer, std::uint64_t spent, const Spend& spend) const;
  // Lengthens the run as far as it goes, and adds its bids to the estimate, or with a `sign` of -1 takes them
  // away. It acts as if the payer did not have `unseen`.
  void extend(Payer& payer, std::int64_t sign, bool news, const SpendsByNonce::Entry* unseen = nullptr);
  void count(const Spend& spend, std::int64_t sign);
  void recount(Payer& payer, std::int64_t sign);

  bool checks_balances_;
  std::size_t min_size_;  // of a transaction
  BytesByBand histogram_;
  FeeEstimator estimator_;
  double usual_size_ = 300;
  std::vector<Bid> openings_;  // by place; the size is that of the smallest rival
};

}  // namespace larkspur
