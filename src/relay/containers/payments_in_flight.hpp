// Own payments, or stems, that the pool has yet to take. A policy counts them against their sender's limits.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/policy.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

class PaymentsInFlight {
 public:
  struct OfSender {
    InFlight headers;
    std::size_t bytes = 0;
  };

  explicit PaymentsInFlight(std::uint64_t salt) : by_sender_(0, SaltedHasher{salt}) {}

  std::size_t bytes() const { return bytes_; }
  std::size_t count() const { return count_; }
  std::size_t senders() const { return by_sender_.size(); }
  const OfSender& of(const Sender& sender) const {
    static const OfSender kNone;
    const auto found = by_sender_.find(sender);
    return found == by_sender_.end() ? kNone : found->second;
  }
  // Whether one other sender has sent most of them, and so is the cause if the upload can't keep up.
  bool crowded_by_another(const Sender& sender) const {
    const std::size_t heaviest = of(heaviest_).bytes;
    return sender != heaviest_ && heaviest >= tuning::kCrowdingBytes && 2 * heaviest > bytes_;
  }

  void add(const Header& header) {
    OfSender& same = by_sender_[header.sender];
    same.headers.emplace(header.conflict_key, header);
    same.bytes += header.size;
    bytes_ += header.size;
    ++count_;
    if (same.bytes > of(heaviest_).bytes) heaviest_ = header.sender;
  }
  // It must have been added.
  void remove(const Header& header) {
    OfSender& same = by_sender_.at(header.sender);
    auto place = same.headers.lower_bound(header.conflict_key);
    while (place->second.id != header.id) ++place;
    same.headers.erase(place);
    same.bytes -= header.size;
    bytes_ -= header.size;
    --count_;
    if (same.headers.empty()) by_sender_.erase(header.sender);
  }

 private:
  boost::unordered_flat_map<Sender, OfSender, SaltedHasher> by_sender_;
  std::size_t bytes_ = 0;
  std::size_t count_ = 0;
  Sender heaviest_{};  // the sender with the most bytes, when it last added any
};

}  // namespace larkspur
