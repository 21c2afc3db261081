// Things for a scripted peer to say, and ways to count what a link has carried.
#pragma once

#include <ranges>
#include <unordered_map>

#include "tests/relay/test_network.hpp"

namespace larkspur::testing {

inline std::size_t bodies_in(const Pipe& pipe) {
  std::size_t count = 0;
  for (const wire::Bodies& bodies : pipe.all<wire::Bodies>()) count += bodies.transactions.size();
  return count;
}

template <typename M>
std::size_t ids_in(const Pipe& pipe) {
  std::size_t count = 0;
  for (const M& message : pipe.all<M>()) count += message.ids.size();
  return count;
}

inline std::ptrdiff_t whole_tallies_asked(const Pipe& pipe) {
  return std::ranges::count(pipe.all<wire::GetTally>(), true, &wire::GetTally::whole);
}

// What `near` has last asked the far end to tell it.
inline wire::Subscribe subscription_on(const TestLink& link) {
  for (const Pipe::Sent& sent : link.out.log | std::views::reverse) {
    if (const auto* subscription = std::get_if<wire::Subscribe>(&sent.message)) return *subscription;
  }
  return {};
}

inline wire::Offer invented_ids(std::uint32_t first, std::size_t count) {
  wire::Offer offer;
  while (offer.ids.size() < count) offer.ids.push_back(ShortId{first++});
  return offer;
}

inline wire::Request request_for(const std::vector<RawTx>& transactions) {
  return {.ids = offer_of(transactions).ids};
}

// How an inbound peer tells a public node of what it holds, since its offers may not be wanted.
inline wire::Inventory unasked(const TestLink& link, const std::vector<RawTx>& transactions) {
  return {wire::Inventory::Kind::kUnasked, long_ids(link, transactions)};
}

// The whole answer to a request, from a peer that holds only these.
inline wire::Bodies answer_to(const wire::Request& request, std::vector<RawTx> held = {}) {
  using enum wire::Bodies::Ends;
  std::erase_if(held,
                [&](const RawTx& raw) { return std::ranges::count(request.ids, raw.id().short_id()) == 0; });
  return {std::move(held), request.backlog ? kBacklogRequest : kFreshRequest};
}

// Says that answer, in as many messages as it takes.
inline void say_answer(TestNetwork& network, TestLink& link, const wire::Request& request,
                       const std::vector<RawTx>& held) {
  for (const RawTx& raw : answer_to(request, held).transactions) network.say(link, wire::Bodies{{raw}});
  network.say(link, answer_to(request));
}

// From now on the scripted peer's tallies are empty, and it answers requests from these.
inline void answer_from(TestNetwork& network, TestLink& link, const std::vector<RawTx>& held = {}) {
  link.hears = [&network, &link, held](const wire::Message& message) {
    if (std::holds_alternative<wire::GetTally>(message)) network.say(link, wire::Tally{});
    if (const auto* request = std::get_if<wire::Request>(&message)) say_answer(network, link, *request, held);
  };
}

// From now on none of the scripted peer's tallies can be explained, and its list never ends. Each page names
// the ids that `next_page` gives, and `answer` answers requests, if it wants to.
inline void list_for_ever(TestNetwork& network, TestLink& link,
                          const std::function<std::vector<wire::LongId>()>& next_page,
                          const std::function<void(const wire::Request&)>& answer) {
  link.hears = [&network, &link, next_page, answer](const wire::Message& message) {
    if (const auto* question = std::get_if<wire::GetTally>(&message))
      network.say(link, wire::Tally{{{question->whole ? Draft{}.expiry : 0, 1}}, {1}});
    if (std::holds_alternative<wire::Itemize>(message))
      network.say(link, wire::Inventory{wire::Inventory::Kind::kPage, next_page()});
    if (const auto* request = std::get_if<wire::Request>(&message)) answer(*request);
  };
}

// The same, with `count` new and valid payments to a page, all of which it hands over.
inline void supply_for_ever(TestNetwork& network, TestLink& link, std::size_t count) {
  const auto page = std::make_shared<std::vector<RawTx>>();
  const auto next_page = [&link, page, count, nonce = std::uint64_t{1} << 40]() mutable {
    return long_ids(link, *page = payments(nonce += count, count));
  };
  list_for_ever(network, link, next_page, [&network, &link, page](const wire::Request& request) {
    say_answer(network, link, request, *page);
  });
}

// Puts it in the node's pool behind its relay's back. No push, offer or tally shows it, but a request finds
// it.
inline void slip_in(TestNode& node, const RawTx& raw) {
  node.pool.append(Transaction::checked_earlier(raw), true);
  node.pool.settle(node.pool.end() - 1, Fate::kDeferred);
}

// For `Pipe::tamper`.
template <typename M>
bool lose(wire::Message& message) {
  return !std::holds_alternative<M>(message);
}

// Two transactions with one short id, found by a birthday search over the memos of these drafts.
inline std::vector<RawTx> twins_of(Draft first, Draft second) {
  constexpr std::uint64_t kTries = 1 << 16;
  std::unordered_map<ShortId, std::uint64_t> memos;
  for (first.memo = 0; first.memo < kTries; ++first.memo) memos[make(first).id().short_id()] = first.memo;
  while (!memos.contains(make(second).id().short_id())) ++second.memo;
  first.memo = memos[make(second).id().short_id()];
  return {make(first), make(second)};
}

inline const std::vector<RawTx>& twins() {
  static const std::vector<RawTx> found = twins_of({.nonce = 1ULL << 50}, {.nonce = 1ULL << 51});
  return found;
}

}  // namespace larkspur::testing
