// The handshake and frames, into a real `PeerSocket`. The input plays the other end: it holds the keys, and
// decides what is sealed, what is altered or slipped in on the way, and where the stream is cut into reads.
#include <sys/socket.h>

#include <deque>

#include "chain/larkspur_chain.hpp"
#include "fuzz/input.hpp"
#include "link/peer_socket.hpp"

namespace larkspur::fuzz {
namespace {

class Conversation final : PeerSocket::Owner {
 public:
  Conversation() {
    std::array<int, 2> ends{};
    require(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0, "sockets can be made");
    far_end_ = ends[0];
    link_ = std::make_shared<PeerSocket>(context_, Tcp::socket(io_, Tcp::v4(), ends[1]));
    link_->answer(std::chrono::hours(1));
  }
  ~Conversation() override {
    link_->close();
    ::close(far_end_);
  }

  void step(Input& input) {
    switch (input.below(6)) {
      case 0:
        return listen();
      case 1:
        return seal(input.piece(), 0);
      case 2:
        return seal(input.take(input.below(8)), input.below(wire::kMaxMessageSize - 8));
      case 3:
        return deliver(input.below(65'536));
      case 4:
        untouched_ = false;
        return std::ranges::copy(input.piece(), std::back_inserter(unsent_)), void();
      default:
        untouched_ = false;
        if (!unsent_.empty()) unsent_[input.below(65'536) % unsent_.size()] ^= input.number<std::uint8_t>();
    }
  }

  void finish() {
    while (!unsent_.empty() && !link_->closed()) deliver(65'536);
    if (untouched_) require(link_->closed() || sealed_.empty(), "an untouched stream arrives whole");
  }

 private:
  void listen() {
    std::array<std::uint8_t, wire::kHandshakeSize> heard{};
    const ssize_t size = ::read(far_end_, heard.data(), heard.size());
    if (size > 0 && !far_.established())
      require(far_.shake({heard.data(), std::size_t(size)}, unsent_).has_value(), "our handshake is sound");
  }

  void seal(ByteView head, std::size_t zeros) {
    if (!far_.established() || unsent_.size() > 200'000) return;
    Bytes& message = sealed_.emplace_back(head.begin(), head.end());
    message.resize(std::min(head.size() + zeros, wire::kMaxMessageSize));
    far_.seal(message, unsent_);
  }

  void deliver(std::size_t most) {
    const ssize_t size = ::send(far_end_, unsent_.data(), std::min(most, unsent_.size()), MSG_NOSIGNAL);
    if (size > 0) unsent_.erase(unsent_.begin(), unsent_.begin() + size);
    io_.restart();
    io_.poll();
  }

  void established(PeerSocket& /*link*/) override {}
  void writable(PeerSocket& /*link*/) override {}
  void readable(PeerSocket& link) override {
    for (bool more = true; more; more = link.has_message()) {
      const auto message = link.take();
      if (!message) return failed(link, message.error());
      if (!*message) continue;
      Bytes bytes;
      wire::encode(**message, bytes);
      const auto expected = sealed_.empty() ? std::nullopt : codec_.decode(sealed_.front());
      Bytes expected_bytes;
      if (expected) wire::encode(*expected, expected_bytes);
      require(expected_bytes == bytes, "only what was sealed arrives, and in order");
      sealed_.pop_front();
    }
  }
  void failed(PeerSocket& link, CloseReason why) override {
    const bool malformed = !sealed_.empty() && !codec_.decode(sealed_.front());
    require(!untouched_ || malformed, "a link fails only for a reason");
    require(!describe(why).empty(), "every ending has a description");
    link.close();
  }

  boost::asio::io_context io_{1};
  PeerSocket::Context context_{*this, larkspur_chain(Network::kTest)};
  std::shared_ptr<PeerSocket> link_;
  int far_end_ = -1;
  Bytes unsent_;
  SecureChannel far_{SecureChannel::Role::kDialler, larkspur_chain(Network::kTest).traits().network, unsent_};
  std::deque<Bytes> sealed_;  // and not yet arrived
  wire::LinkCodec codec_{context_.chain};
  bool untouched_ = true;
};

}  // namespace

void run(Input input) {
  Conversation conversation;
  while (!input.empty()) conversation.step(input);
  conversation.finish();
}

}  // namespace larkspur::fuzz
