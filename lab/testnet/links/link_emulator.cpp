#include "lab/testnet/links/link_emulator.hpp"

#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>

#include "lab/testnet/links/emulated_link.hpp"

namespace larkspur::lab {
namespace {

constexpr std::uint32_t kFirstRoute = 0x7f020000;   // 127.2.0.0
constexpr std::uint32_t kFirstSource = 0x7f010001;  // 127.1.0.1: each host dials from an address of its own
// Public addresses are in blocks of this many from `kFirstSource` on, one for each time that a host has
// moved.
constexpr std::uint32_t kBlock = 4096;
constexpr std::uint32_t kBlocks = 15;
constexpr std::uint32_t kFirstFalse = 0x7f000100;  // 127.0.1.0
constexpr std::size_t kRoutes = 16'000'000;
// A caller that has not said which link it is for by then is a stranger.
constexpr std::chrono::seconds kHeaderWithin{10};

}  // namespace

bool LinkEmulator::has_addresses_for(std::size_t hosts, const Placement& placement) {
  return hosts < kFirstRoute - kFirstSource && placement.slots(hosts) * hosts <= kRoutes;
}

LinkEmulator::LinkEmulator(Shape shape, std::size_t threads)
    : network_(std::make_unique<EmulatedNetwork>()),
      workers_(threads),
      acceptor_(workers_.next(), Tcp::v4()),
      other_machines_(workers_.next(), Tcp::v4()) {
  for (Host host : shape.hosts) {
    if (!shape.placement.here(network_->hosts.size()))
      host.down_bytes_per_second = host.up_bytes_per_second = std::numeric_limits<double>::infinity();
    network_->hosts.emplace_back(host);
  }
  network_->shape = std::move(shape);
  shrink_buffers(acceptor_.native_handle(), false);
  // Only the wildcard address covers all of 127.0.0.0/8. `accept` turns away strangers even if this fails.
  ::setsockopt(acceptor_.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2);
  acceptor_.bind({asio::ip::address_v4::any(), 0});
  acceptor_.listen();
  port_ = acceptor_.local_endpoint().port();
  if (const Placement& placement = network_->shape.placement; !placement.alone()) {
    shrink_buffers(other_machines_.native_handle(), true);
    other_machines_.set_option(Tcp::acceptor::reuse_address(true));
    ErrorCode error;
    if (other_machines_.bind(placement.listens_at(), error)) {
      throw std::runtime_error("can't listen at " + Address::of(placement.listens_at()).text() + ": " +
                               error.message());
    }
    other_machines_.listen();
    accept_other_machines();
  }
  accept();
}

LinkEmulator::~LinkEmulator() { workers_.stop(); }

void LinkEmulator::accept() {
  acceptor_.async_accept(
      asio::any_io_executor(workers_.next().get_executor()), [this](ErrorCode error, Socket socket) {
        if (error) ++network_->failures;
        const std::size_t hosts = network_->hosts.size();
        const std::uint32_t dialled = socket.local_endpoint(error).address().to_v4().to_uint();
        std::size_t pair = dialled - kFirstRoute;
        if (const std::uint32_t place = dialled - kFirstSource;
            !error && place < kBlocks * kBlock && network_->shape.placement.alone()) {
          const std::size_t from = socket.remote_endpoint(error).address().to_v4().to_uint() - kFirstSource;
          const std::size_t to = place % kBlock;
          if (to < hosts && network_->hosts[to].block == place / kBlock) pair = from * hosts + to;
        }
        const Placement& placement = network_->shape.placement;
        if (!error && pair < placement.slots(hosts) * hosts) {
          emulate_link(*network_, std::move(socket), placement.node_in(pair / hosts), pair % hosts);
        }
        accept();
      });
}

void LinkEmulator::accept_other_machines() {
  other_machines_.async_accept(
      asio::any_io_executor(workers_.next().get_executor()), [this](ErrorCode error, Socket socket) {
        error ? static_cast<void>(++network_->failures) : read_header(std::move(socket));
        accept_other_machines();
      });
}

void LinkEmulator::read_header(Socket socket) {
  struct Caller {
    asio::steady_timer patience;
    Socket socket;
    LinkHeader header;
  };
  const auto caller = std::make_shared<Caller>(
      Caller{asio::steady_timer(socket.get_executor(), kHeaderWithin), std::move(socket)});
  caller->patience.async_wait([caller](ErrorCode error) { caller->socket.close(error); });
  asio::async_read(caller->socket, asio::buffer(&caller->header, sizeof(LinkHeader)),
                   [this, caller](ErrorCode error, std::size_t) {
                     caller->patience.cancel();
                     const auto [run, from, to] = caller->header;
                     const Placement& placement = network_->shape.placement;
                     if (error || !caller->socket.is_open() || run != placement.run ||
                         std::max(from, to) >= network_->hosts.size() || !placement.here(to))
                       return;
                     emulate_link(*network_, std::move(caller->socket), from, to);
                   });
}

Address LinkEmulator::route(HostIndex from, HostIndex to) const {
  return Address::of(
      {asio::ip::address_v4(kFirstRoute + network_->shape.placement.slot_of(from) * network_->hosts.size() +
                            to),
       port_});
}

Address LinkEmulator::public_address(HostIndex host) const {
  return Address::of(
      {asio::ip::address_v4(kFirstSource + network_->hosts[host].block * kBlock + host), port_});
}

asio::ip::address_v4 LinkEmulator::source(HostIndex host) {
  return asio::ip::address_v4(kFirstSource + host);
}

void LinkEmulator::move(HostIndex host) {
  network_->hosts[host].block = (network_->hosts[host].block + 1) % kBlocks;
}

Address LinkEmulator::false_address(std::uint64_t bits) const {
  return Address::of({asio::ip::address_v4(kFirstFalse + bits % (kFirstSource - 1 - kFirstFalse)), port_});
}

LinkEmulator::HostIndex LinkEmulator::host_at(const Address& address) const {
  const std::uint32_t number = address.literal().value().address().to_v4().to_uint();
  return number >= kFirstRoute               ? (number - kFirstRoute) % network_->hosts.size()
         : network_->shape.placement.alone() ? (number - kFirstSource) % kBlock
                                             : number - kFirstSource;
}

void LinkEmulator::set_port(HostIndex host, std::optional<std::uint16_t> port) {
  network_->hosts[host].port = port.value_or(0);
}

void LinkEmulator::set_side(HostIndex host, std::uint32_t side) { network_->hosts[host].side = side; }

void LinkEmulator::set_power(HostIndex host, bool on) {
  if (network_->hosts[host].powered.exchange(on) && !on) ++network_->hosts[host].power_losses;
}

LinkEmulator::Traffic LinkEmulator::traffic(HostIndex host) const {
  return {network_->hosts[host].sent, network_->hosts[host].received};
}

const Lateness& LinkEmulator::lateness() const { return network_->lateness; }
std::size_t LinkEmulator::failures() const { return network_->failures; }

}  // namespace larkspur::lab
