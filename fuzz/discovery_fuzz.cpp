// The address file, and then whole histories of discovery in front of a relay: dials that fail or are
// answered, callers, anything that either may say, time, and restarts from what was saved.
//
// Whatever happens, the relay has only open links and no more than its slots, no ticket is out twice, nobody
// is told an address that is not theirs to know, a home node never names itself, and time advances.
#include "fuzz/input.hpp"
#include "larkspur/protocol/codec.hpp"
#include "larkspur/relay.hpp"
#include "peers/discovery.hpp"
#include "peers/network_group.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::fuzz {
namespace {

constexpr std::size_t kPeerIds = 24;

// No mutation gets past the checksum, so the input may ask for a right one.
std::optional<SavedBook> read_book(Input& input) {
  const ByteView given = input.take(input.below(256));
  Bytes file(given.begin(), given.end());
  if (input.flag()) std::ranges::copy(TxId::of(given).bytes, std::back_inserter(file));
  auto book = SavedBook::decode(file);
  if (book) require(book->encode() == file, "an address file has one form");
  return book;
}

class History {
 public:
  explicit History(Input& input) : input_(input) {
    const auto saved = read_book(input);
    options_ = {.discovers = input.below(8) != 1, .seeds = input.below(4), .outbound = input.below(9)};
    options_.max_inbound = input.below(8);
    options_.listens = settings_.listens = input.flag();
    settings_.dead_after = settings_.keep_alive = settings_.tally_period = 1000h;
    start(saved);
  }

  void step() {
    const std::size_t choice = input_.below(16);
    const PeerId peer{static_cast<std::uint16_t>(input_.below(kPeerIds))};
    if (choice < 5) answer_dial(peer, choice);
    if (choice == 5 || choice == 6) call(peer);
    if (choice >= 7 && choice <= 9 && links_.contains(peer)) say(peer);
    if (choice == 10 && links_.erase(peer) > 0) discovery_->disconnected(now_, peer);
    if (choice == 11 && links_.erase(peer) > 0) discovery_->misbehaved(now_, peer);
    if (choice == 12) discovery_->keep_first_hop(std::array{AddressKey{input_.below(kPeerIds)}});
    if (choice == 13) start(SavedBook::decode(discovery_->save().encode()).value());
    if (choice >= 14) now_.time += Duration(choice == 14 ? 20ms : 60s) * input_.below(256);
    settle();
  }

 private:
  void start(const std::optional<SavedBook>& saved) {
    links_.clear();
    dials_.clear();
    discovery_.reset();
    relay_.emplace(now_, settings_, pool_, signatures_, RandomSeed{}, Recovered{});
    discovery_.emplace(now_.time, *relay_, options_, saved, RandomSeed{input_.number<std::uint8_t>()});
    if (options_.listens) discovery_->advertise(address());
    settle();
  }

  // Mostly from a small world, so that addresses and groups meet again.
  NetAddress address() {
    constexpr std::array<std::uint8_t, 7> kFirstBytes{11, 11, 11, 12, 10, 127, 224};
    const std::size_t kind = input_.below(8);
    if (kind == kFirstBytes.size()) return input_.number<NetAddress>();
    const auto byte = input_.number<std::uint8_t>();
    return NetAddress::v4({kFirstBytes.at(kind), std::uint8_t(byte / 2), 0, std::uint8_t(1 + byte % 2)},
                          7400);
  }

  wire::Addresses addresses() {
    wire::Addresses made{static_cast<wire::Addresses::Kind>(input_.below(3))};
    made.addresses.resize(input_.below(4));
    std::ranges::generate(made.addresses, [&] { return address(); });
    for (std::size_t run = input_.below(4) == 1 ? input_.below(250) : 0; run > 0; --run)
      made.addresses.push_back(
          NetAddress::v4({std::uint8_t(20 + steps_ % 64), std::uint8_t(run), 0, 1}, 7400));
    return made;
  }

  void answer_dial(PeerId peer, std::size_t how) {
    if (dials_.empty() || links_.contains(peer)) return;
    const Dial dial = dials_.extract(std::next(dials_.begin(), long(input_.below(dials_.size())))).mapped();
    using enum DialFailure;
    if (how == 0) return discovery_->dial_failed(now_.time, dial.ticket, input_.flag() ? kLasting : kAbsent);
    links_[peer] = {Direction::kOutbound, AddressKey{static_cast<std::uint64_t>(peer)},
                    dial.seed ? address() : dial.address, dial.ticket};
    discovery_->connected(now_, peer, links_[peer]);
    settle();
    if (how > 1 && links_.contains(peer)) discovery_->receive(now_, peer, addresses());
  }

  void call(PeerId peer) {
    if (!options_.listens || links_.contains(peer)) return;
    links_[peer] = {.direction = Direction::kInbound, .remote = address()};
    discovery_->connected(now_, peer, links_[peer]);
    if (input_.flag()) say(peer);
  }

  void say(PeerId peer) {
    using namespace wire;
    const std::size_t kind = input_.below(8);
    std::optional<Message> message = Hello{};
    if (kind == 1) {
      const std::vector payment{testing::make({.signed_well = input_.flag()})};
      message = discovery_->is_relaying(peer) ? Message(Bodies{payment}) : Message(Stem{payment});
    }
    if (kind == 2) message = addresses();
    if (kind == 3) message = decode(larkspur_chain(), input_.take(input_.below(64)));
    if (kind > 3) {
      const auto wanted = static_cast<std::uint16_t>(input_.below(kMaxAddresses + 1));
      message = Introduce{static_cast<Introduce::Purpose>(input_.below(3)), wanted, address()};
    }
    if (message) discovery_->receive(now_, peer, std::move(*message));
  }

  void inspect(const wire::Message& message, const LinkInfo& link) const {
    Bytes bytes;
    wire::encode(message, bytes);
    require(wire::decode(larkspur_chain(), bytes).has_value(), "every message fits the wire");
    if (const auto* introduction = std::get_if<wire::Introduce>(&message))
      require(options_.listens || introduction->listens_at == NetAddress{}, "a home node never names itself");
    const auto* told = std::get_if<wire::Addresses>(&message);
    if (told == nullptr) return;
    for (const NetAddress& address : told->addresses)
      require(may_share(address, link.remote), "a peer is told only what is its to know");
  }

  bool dialling_or_linked(DialTicket ticket) const {
    return dials_.contains(ticket) ||
           std::ranges::any_of(links_, [&](const auto& link) { return link.second.ticket == ticket; });
  }

  void settle() {
    ++steps_;
    for (int rounds = 0; rounds == 0 || discovery_->deadline() <= now_.time; ++rounds) {
      require(rounds < 100, "the deadline advances");
      discovery_->tick(now_);
      while (const auto drop = discovery_->poll_drop()) links_.erase(drop->peer);
      while (const auto dial = discovery_->poll_dial(now_.time)) {
        require(!dialling_or_linked(dial->ticket), "no ticket is out twice");
        require(dial->seed ? *dial->seed < options_.seeds : scope_of(dial->address) != Scope::kNowhere,
                "a dial has somewhere to go");
        dials_[dial->ticket] = *dial;
        require(dials_.size() <= 64, "few dials are under way");
      }
    }
    while (const auto peer = discovery_->poll_ready()) {
      while (const auto message = discovery_->poll_transmit(now_, *peer)) inspect(*message, links_.at(*peer));
    }
    std::size_t outbound = 0;
    const RelayStatus status = relay_->status(now_);
    for (const PeerStatus& peer : status.peers) {
      require(links_.contains(peer.id), "the relay has only open links");
      outbound += peer.direction == Direction::kOutbound ? 1 : 0;
    }
    require(outbound <= options_.outbound && status.peers.size() - outbound <= options_.max_inbound,
            "the relay has no more links than slots");
  }

  Input& input_;
  Now now_{Time{}, testing::kToday};
  std::size_t steps_ = 0;
  Settings settings_;
  Discovery::Options options_;
  testing::NaivePool pool_;
  testing::MarkChecker signatures_;
  std::optional<Relay> relay_;
  std::optional<Discovery> discovery_;
  std::map<PeerId, LinkInfo> links_;
  std::map<DialTicket, Dial> dials_;
};

}  // namespace

void run(Input input) {
  History history(input);
  while (!input.empty()) history.step();
}

}  // namespace larkspur::fuzz
