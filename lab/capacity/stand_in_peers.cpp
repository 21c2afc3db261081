#include "lab/capacity/stand_in_peers.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <climits>
#include <deque>
#include <future>
#include <thread>

#include "larkspur/protocol/link_codec.hpp"
#include "link/address.hpp"
#include "link/secure_channel.hpp"

namespace larkspur::lab {
namespace {

constexpr double kLinkLastsSeconds = 100;
constexpr double kTallyEverySeconds = 2;
constexpr std::size_t kQuarters = 4;
// A node reads only so far ahead on a link that it did not dial.
constexpr double kMostPushedBySecond = 10'000;
constexpr double kLongestSurplusSeconds = 60;
constexpr auto kPeersRest = std::chrono::milliseconds(4);

// Writes block, and reads do not.
class BareLink {
 public:
  BareLink(boost::asio::io_context& loop, const std::string& address)
      : socket_(loop), channel_(SecureChannel::Role::kDialler, chain_.traits().network, out_) {
    socket_.connect(Address::parse(address).value().literal().value_or(Tcp::endpoint()));
    socket_.set_option(Tcp::no_delay(true));
    while (flush(), !channel_.established()) {
      read_some(1);
      const auto taken = channel_.shake(in_, out_);
      if (broken_ || !taken) throw std::runtime_error("a node turned a stand-in peer away");
      in_.erase(in_.begin(), in_.begin() + static_cast<std::ptrdiff_t>(*taken));
    }
    std::uint64_t salt = 0;
    randombytes_buf(&salt, sizeof salt);
    send(wire::Hello{.salt = salt});
  }

  bool is_broken() const { return broken_; }
  bool is_old() const { return wall_seconds() > opened_at_ + kLinkLastsSeconds; }

  void send(const wire::Message& message) {
    plain_.clear();
    codec_.encode(message, plain_);
    channel_.seal(plain_, out_);
    flush();
  }
  void discard_input() {
    const ssize_t size = ::recv(socket_.native_handle(), nullptr, INT_MAX, MSG_TRUNC | MSG_DONTWAIT);
    broken_ = broken_ || size == 0 || (size < 0 && errno != EAGAIN);
  }
  void take_input(const std::function<void(const wire::Message&)>& take) {
    read_all();
    ByteView rest = in_;
    for (auto size = SecureChannel::frame_size(rest); size && *size <= rest.size();
         size = SecureChannel::frame_size(rest = rest.subspan(*size))) {
      const auto message = channel_.unseal(rest.first(*size), plain_) ? codec_.decode(plain_) : std::nullopt;
      if (!message) throw std::runtime_error("a node sent a frame that can't be read");
      take(*message);
    }
    in_.erase(in_.begin(), in_.end() - std::ssize(rest));
  }

 private:
  void flush() {
    boost::system::error_code error;
    boost::asio::write(socket_, boost::asio::buffer(out_), error);
    broken_ = broken_ || error;
    out_.clear();
  }
  void read_some(std::size_t count) {
    boost::system::error_code error;
    const std::size_t before = in_.size();
    in_.resize(before + count);
    in_.resize(before + socket_.read_some(boost::asio::buffer(in_) + before, error));
    broken_ = broken_ || error;
  }
  void read_all() {
    boost::system::error_code none_then;
    if (const std::size_t waiting = socket_.available(none_then); waiting > 0) read_some(waiting);
  }

  const Chain& chain_ = larkspur_chain(Network::kTest);
  Tcp::socket socket_;
  Bytes in_, out_, plain_;
  SecureChannel channel_;
  wire::LinkCodec codec_{chain_};
  double opened_at_ = wall_seconds();
  bool broken_ = false;
};

wire::Slices quarter_of_ids(std::size_t quarter) {
  constexpr unsigned kEach = wire::kSliceCount / kQuarters;
  return ((wire::Slices{1} << kEach) - 1) << (quarter * kEach);
}

// Pushes the payments of one in `pushers` payers. So each payer's stay in order.
void push_share(Workload& workload, const std::string& address, std::size_t pusher, std::size_t pushers,
                double drain_seconds) {
  constexpr std::size_t kBodiesInMessage = 50;
  boost::asio::io_context loop(1);
  // An old link stays open, since a node throws away what it has yet to read from one that closes.
  std::deque<BareLink> links;
  sleep_until_wall(workload.start());
  std::map<std::uint32_t, std::deque<Workload::Index>> over_cap;  // by payer
  wire::Bodies bodies;
  const auto push = [&](Workload::Index index) {
    if (!workload.take_room(index)) return false;
    bodies.transactions.push_back(larkspur_tx({workload.bytes(index).begin(), workload.bytes(index).end()}));
    workload[index].answered_at = workload.due_at(index);
    workload[index].stage = Workload::Stage::kAcknowledged;
    if (bodies.transactions.size() == kBodiesInMessage) links.back().send(std::exchange(bodies, {}));
    return true;
  };
  for (Workload::Index next = 0; next < workload.size() || !over_cap.empty();
       std::this_thread::sleep_for(kPeersRest)) {
    if (links.empty() || links.back().is_old()) links.emplace_back(loop, address);
    for (auto& [payer, waiting] : over_cap) {
      if (wall_seconds() > workload.due_at(waiting.front()) + kLongestSurplusSeconds)
        throw std::runtime_error("a payer stays over its cap; lower --block-every or --skew");
      while (!waiting.empty() && push(waiting.front())) waiting.pop_front();
    }
    std::erase_if(over_cap, [](const auto& each) { return each.second.empty(); });
    for (const Workload::Index due = workload.due_by(wall_seconds()); next < due; ++next) {
      const std::uint32_t payer = workload[next].payer;
      if (payer % pushers == pusher && (over_cap.contains(payer) || !push(next)))
        over_cap[payer].push_back(next);
    }
    if (!bodies.transactions.empty()) links.back().send(std::exchange(bodies, {}));
    links.back().discard_input();
    if (links.back().is_broken()) throw std::runtime_error("a node dropped a peer that pushes the load");
  }
  // A socket that is closed with input unread throws away what it has yet to send.
  const double give_up_at = wall_seconds() + drain_seconds;
  for (Workload::Index index = 0; index < workload.size(); ++index) {
    const Workload::Entry& entry = workload[index];
    while (entry.payer % pushers == pusher && !entry.in_first_pool && wall_seconds() < give_up_at)
      std::this_thread::sleep_for(kPeersRest);
  }
}

// `count` peers that all subscribe to `slices`. Only the first reads what comes.
Listened listen_to_slices(Workload& workload, const std::string& address, wire::Slices slices,
                          std::size_t count, const std::stop_token& stop) {
  Listened listened;
  std::vector<bool> awaited(workload.size());
  for (Workload::Index index = 0; index < workload.size(); ++index)
    awaited[index] = (wire::slice_of(workload[index].id.short_id()) & slices) != 0;
  listened.pushes_wanted = static_cast<std::size_t>(std::ranges::count(awaited, true));
  const auto take = [&](const wire::Message& message) {
    if (const auto* offer = std::get_if<wire::Offer>(&message)) listened.offered += offer->ids.size();
    const auto* bodies = std::get_if<wire::Bodies>(&message);
    if (bodies == nullptr) return;
    for (const RawTx& raw : bodies->transactions) {
      const auto index = workload.find(raw.id());
      ++(index && awaited[*index] ? listened.pushed : listened.wrong);
      if (index) awaited[*index] = false;
    }
  };
  boost::asio::io_context loop(1);
  std::vector<std::unique_ptr<BareLink>> links(count);
  std::vector<double> tally_due(count);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPeersRest)) {
    for (std::size_t peer = 0; peer < count; ++peer) {
      std::unique_ptr<BareLink>& link = links[peer];
      if (link && link->is_broken()) ++listened.links_lost;
      if (!link || link->is_broken() || link->is_old()) {
        link.reset();
        link = std::make_unique<BareLink>(loop, address);
        link->send(wire::Subscribe{.push = slices});
        link->send(wire::GetTally{.whole = true});
        tally_due[peer] = wall_seconds() +
                          kTallyEverySeconds * (1 + static_cast<double>(peer) / static_cast<double>(count));
      }
      if (wall_seconds() > tally_due[peer]) {
        link->send(wire::GetTally{});
        tally_due[peer] += kTallyEverySeconds;
      }
      peer == 0 ? link->take_input(take) : link->discard_input();
    }
  }
  return listened;
}

}  // namespace

void push_from_peers(Workload& workload, const std::string& address, double drain_seconds) {
  const auto count = static_cast<std::size_t>(std::ceil(workload.options().rate / kMostPushedBySecond));
  std::vector<std::future<void>> pushers(count);
  for (std::size_t pusher = 0; pusher < count; ++pusher)
    pushers[pusher] =
        std::async(std::launch::async, push_share, std::ref(workload), address, pusher, count, drain_seconds);
  for (auto& pusher : pushers) pusher.get();
}

Listened listen_as_peers(Workload& workload, const std::string& address, std::size_t count,
                         const std::stop_token& stop) {
  std::vector<std::future<Listened>> quarters(std::min(count, kQuarters));
  for (std::size_t quarter = 0; quarter < quarters.size(); ++quarter) {
    quarters[quarter] =
        std::async(std::launch::async, listen_to_slices, std::ref(workload), address, quarter_of_ids(quarter),
                   (count - quarter + kQuarters - 1) / kQuarters, stop);
  }
  Listened all;
  for (auto& quarter : quarters) {
    const Listened listened = quarter.get();
    for (const auto figure : {&Listened::pushes_wanted, &Listened::pushed, &Listened::offered,
                              &Listened::wrong, &Listened::links_lost})
      all.*figure += listened.*figure;
  }
  return all;
}

}  // namespace larkspur::lab
