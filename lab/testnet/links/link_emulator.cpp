#include "lab/testnet/links/link_emulator.hpp"

#include "lab/testnet/links/emulated_link.hpp"

namespace larkspur::lab {
namespace {

constexpr std::uint32_t kFirstRoute = 0x7f050000;   // 127.5.0.0
constexpr std::uint32_t kFirstSource = 0x7f010001;  // 127.1.0.1: each host dials from an address of its own
// Public addresses are in blocks of this many from `kFirstSource` on, one for each time that a host has
// moved.
constexpr std::uint32_t kBlock = 16384;
constexpr std::uint32_t kBlocks = 15;
static_assert(kFirstSource + kBlocks * kBlock <= kFirstRoute);
constexpr std::uint32_t kFirstFalse = 0x7f000100;  // 127.0.1.0
constexpr std::size_t kRoutes = 16'000'000;

Trunk::Site site_for(EmulatedNetwork& network) {
  const auto latency = [&shape = network.shape](std::size_t machine, const Trunk::Call& call) {
    if (Bulletins::is_for_one(call)) return std::optional<Clock::duration>(Bulletins::kLatency);
    const bool fits = std::max(call.from, call.to) < shape.hosts.size() && shape.placement.here(call.to) &&
                      shape.placement.machine_with(call.from) == machine;
    return fits ? std::optional(shape.latency(call.from, call.to)) : std::nullopt;
  };
  const auto on_call = [&network](const auto& thread, auto channel, const Trunk::Call& call) {
    if (Bulletins::is_for_one(call)) return network.bulletins.serve(thread, channel);
    emulate_link(network, thread, std::move(channel), call);
  };
  return {network.shape.zero, network.lateness, latency, on_call};
}

}  // namespace

bool LinkEmulator::has_addresses_for(std::size_t hosts, const Placement& placement, bool discovers) {
  if (discovers && hosts > kBlock) return false;
  return hosts < kFirstRoute - kFirstSource && placement.slots(hosts) * hosts <= kRoutes;
}

LinkEmulator::LinkEmulator(Shape shape, std::size_t threads)
    : network_(std::make_unique<EmulatedNetwork>()),
      workers_(threads, "links"),
      acceptor_(workers_.next(), Tcp::v4()) {
  for (Host host : shape.hosts) {
    if (!shape.placement.here(network_->hosts.size()))
      host.down_bytes_per_second = host.up_bytes_per_second = std::numeric_limits<double>::infinity();
    network_->hosts.emplace_back(host);
  }
  network_->shape = std::move(shape);
  shrink_buffers(acceptor_.native_handle());
  // Only the wildcard address covers all of 127.0.0.0/8. `accept` turns away strangers even if this fails.
  ::setsockopt(acceptor_.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2);
  acceptor_.set_option(Tcp::acceptor::reuse_address(network_->shape.port != 0));
  if (ErrorCode error; acceptor_.bind({asio::ip::address_v4::any(), network_->shape.port}, error)) {
    throw std::runtime_error("can't listen at port " + std::to_string(network_->shape.port) +
                             " of loopback, which [discovery] needs on every machine: " + error.message());
  }
  acceptor_.listen();
  port_ = acceptor_.local_endpoint().port();
  if (const Placement& placement = network_->shape.placement; !placement.alone()) {
    switchboard_ = std::make_unique<Switchboard>(placement, site_for(*network_), workers_);
    network_->switchboard = switchboard_.get();
    switchboard_->start();
  }
  accept();
}

LinkEmulator::~LinkEmulator() { workers_.stop(); }

void LinkEmulator::accept() {
  acceptor_.async_accept(asio::any_io_executor(workers_.next().get_executor()), [this](ErrorCode error,
                                                                                       Socket socket) {
    if (error) ++network_->failures;
    const std::size_t hosts = network_->hosts.size();
    const std::uint32_t dialled = socket.local_endpoint(error).address().to_v4().to_uint();
    const Placement& placement = network_->shape.placement;
    std::size_t pair = dialled - kFirstRoute;
    if (const std::uint32_t place = dialled - kFirstSource; !error && place < kBlocks * kBlock) {
      const std::size_t from = socket.remote_endpoint(error).address().to_v4().to_uint() - kFirstSource;
      const std::size_t to = place % kBlock;
      if (std::max(from, to) < hosts && placement.here(from) && network_->hosts[to].block == place / kBlock)
        pair = placement.slot_of(from) * hosts + to;
    }
    if (!error && pair < placement.slots(hosts) * hosts) {
      emulate_link(*network_, std::move(socket), placement.node_in(pair / hosts), pair % hosts);
    }
    accept();
  });
}

Address LinkEmulator::route(HostIndex from, HostIndex to) const {
  if (network_->shape.placement.direct) return Address::of(network_->shape.placement.endpoint_of(to));
  return Address::of(
      {asio::ip::address_v4(kFirstRoute + network_->shape.placement.slot_of(from) * network_->hosts.size() +
                            to),
       port_});
}

Address LinkEmulator::listen_address(HostIndex host) const {
  const Placement& placement = network_->shape.placement;
  if (!placement.direct) return {"127.0.0.1", 0};
  return Address::of({placement.listens_at().address(), placement.endpoint_of(host).port()});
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
  return number >= kFirstRoute              ? (number - kFirstRoute) % network_->hosts.size()
         : network_->hosts.size() <= kBlock ? (number - kFirstSource) % kBlock
                                            : number - kFirstSource;
}

void LinkEmulator::set_port(HostIndex host, std::optional<std::uint16_t> port) {
  network_->hosts[host].port = port.value_or(0);
}

void LinkEmulator::set_side(HostIndex host, std::uint32_t side) { network_->hosts[host].side = side; }

void LinkEmulator::set_power(HostIndex host, bool on) {
  if (network_->hosts[host].powered.exchange(on) && !on) ++network_->hosts[host].power_losses;
}

void LinkEmulator::publish(std::string_view bytes) { network_->bulletins.publish(bytes); }

std::string LinkEmulator::read_bulletin(std::size_t machine, std::size_t from) {
  return network_->bulletins.read(*switchboard_, machine, from);
}

Traffic LinkEmulator::traffic(HostIndex host) const {
  return {network_->hosts[host].sent, network_->hosts[host].received, network_->hosts[host].packets};
}

const Lateness& LinkEmulator::lateness() const { return network_->lateness; }
std::size_t LinkEmulator::failures() const { return network_->failures; }

}  // namespace larkspur::lab
