#include "cli/gateway_choice.hpp"

#include <fmt/format.h>

#include <iterator>
#include <sstream>

#include "cli/wallet_descriptor.hpp"
#include "cli/wallet_file.hpp"
#include "link/gateway_search.hpp"
#include "link/name_lookups.hpp"
#include "program/text_file.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kEnoughGateways = 3;  // its own, the checker and a stand-in
constexpr std::size_t kFirstSpare = 4;

struct KnownGateway {
  Address address;
  Network network = Network::kLark;

  bool operator==(const KnownGateway&) const = default;
};
using KnownGateways = std::vector<KnownGateway>;

struct GatewayList {
  KnownGateways known;
  std::vector<ServerUrl> urls;  // the first for an address counts

  ServerUrl url_of(const Address& address) const {
    const auto found = std::ranges::find(urls, address, &ServerUrl::address);
    return found != urls.end() ? *found : ServerUrl{address};
  }
  std::string lines() const {
    std::string lines;
    for (const auto& [address, network] : known)
      lines += fmt::format("{} {}\n", url_of(address).text(), name(network));
    return lines;
  }
};

tl::expected<GatewayList, std::string> read_known_gateways(const std::filesystem::path& file) {
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) return {};
  const auto lines = read_text_file(file);
  if (!lines) return tl::unexpected(lines.error());
  GatewayList list;
  std::istringstream in(*lines);
  std::size_t number = 1;
  for (std::string line; std::getline(in, line); ++number) {
    std::istringstream rest(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(rest), {});
    if (words.empty()) continue;
    const auto url = ServerUrl::parse(words.front());
    const auto network = parse_network(words.back());
    if (words.size() != 2 || !url || !network) {
      return tl::unexpected(
          fmt::format("line {} of {} is not a HOST:PORT, a space, and lark or test", number, file.string()));
    }
    list.known.push_back({url->address, *network});
    if (*url != ServerUrl{url->address}) list.urls.push_back(*url);
  }
  return list;
}

class GatewayChoice {
 public:
  GatewayChoice(const GatewayOptions& options, const std::filesystem::path& wallet, GatewayList list)
      : options_(options), named_(options.gateways), list_(std::move(list)) {
    list_.urls.insert(list_.urls.begin(), options.urls.begin(), options.urls.end());
    const auto key = read_wallet(wallet);
    if (!key) return;
    std::ranges::sort(named_, {},
                      [&](const Address& address) { return key->secret_hash(address.text()).bytes; });
  }

  const GatewayList& list() const { return list_; }

  tl::expected<GatewayBackend, std::string> choose() {
    const auto network = find_network();
    if (!network) return tl::unexpected(network.error());
    learn(named_, *network);
    if (!searched_ && usable(*network).size() < kEnoughGateways) learn(search(*network), *network);
    forget_second_names();
    if (usable(*network).empty()) return none_found();
    GatewayBackend gateways(usable(*network), *network);
    if (options_.seeds.empty() || gateways.own_gateway()) return gateways;
    // No carrier answers. They may come back, so only spares make room for new ones.
    std::vector<Address> found = search(*network);
    std::erase_if(found, [&](const Address& each) {
      return std::ranges::count(known_, KnownGateway{each, *network}) > 0;
    });
    if (found.empty() || gateways.own_gateway()) return gateways;
    const std::vector<ApiClient> old = usable(*network);
    for (std::size_t spare = kFirstSpare; spare < old.size(); ++spare)
      std::erase(known_, KnownGateway{old[spare].address(), *network});
    learn(found, *network);
    forget_second_names();
    return GatewayBackend(usable(*network), *network);
  }

 private:
  static tl::unexpected<std::string> none_found() {
    return tl::unexpected<std::string>("the seed nodes led to no gateway; name some with --gateway");
  }

  bool is_allowed(const KnownGateway& gateway) const {
    return !options_.seeds.empty() || std::ranges::count(named_, gateway.address) > 0;
  }

  std::vector<ApiClient> usable(Network network) const {
    std::vector<ApiClient> gateways;
    for (const KnownGateway& each : known_) {
      if (each.network == network && is_allowed(each) &&
          std::ranges::count(gateways, each.address, &ApiClient::address) == 0)
        gateways.push_back(ApiClient::of_gateway(list_.url_of(each.address), options_.proxy));
    }
    return gateways;
  }

  void learn(const std::vector<Address>& addresses, Network network) {
    for (const Address& address : addresses) {
      if (std::ranges::count(known_, KnownGateway{address, network}) == 0)
        known_.push_back({address, network});
    }
  }

  static bool are_one_machine(const Address& one, const Address& other) {
    if (one.port != other.port) return false;
    const NameLookups::Endpoints places = NameLookups::ask_system(one);
    return std::ranges::find_first_of(places, NameLookups::ask_system(other)) != places.end();
  }

  // A search finds a seed under the name that it was given, and perhaps under its IP address too.
  void forget_second_names() {
    if (options_.proxy) return;  // through which no name is looked up
    for (auto each = known_.end(); each != known_.begin();) {
      const KnownGateway& seed = *--each;
      const auto is_twin = [&](const KnownGateway& other) {
        return other != seed && other.network == seed.network && are_one_machine(seed.address, other.address);
      };
      if (!seed.address.literal() &&
          std::ranges::count(options_.seeds, seed.address.host, &Address::host) > 0 &&
          std::ranges::count(named_, seed.address) == 0 && std::ranges::any_of(known_, is_twin))
        each = known_.erase(each);
    }
  }

  std::vector<Address> search(Network network) {
    searched_ = true;
    if (options_.seeds.empty()) return {};
    const auto found =
        find_gateways(larkspur_chain(network), options_.seeds, options_.proxy, GatewayBackend::kMostGateways);
    return options_.proxy ? surely_different(found) : found;
  }

  // A seed's name and an IP address with its port may be one machine. So the more numerous kind stays.
  static std::vector<Address> surely_different(const std::vector<Address>& found) {
    std::vector<Address> kept;
    std::ranges::copy_if(found, std::back_inserter(kept), [&](const Address& address) {
      int more_names = 0;
      for (const Address& other : found) {
        if (other.port == address.port) more_names += other.literal() ? -1 : 1;
      }
      return address.literal() ? more_names <= 0 : more_names > 0;
    });
    return kept;
  }

  tl::expected<Network, std::string> find_network() {
    if (options_.network) return *options_.network;
    const bool is_any_allowed =
        std::ranges::any_of(known_, std::bind_front(&GatewayChoice::is_allowed, this));
    std::set<Network> networks;
    for (const KnownGateway& each : known_) {
      if (!is_any_allowed || is_allowed(each)) networks.insert(each.network);
    }
    if (networks.size() > 1)
      return tl::make_unexpected("the wallet has gateways of both networks; give --network");
    if (!networks.empty()) return *networks.begin();
    if (!named_.empty()) return ask_network();
    for (const Network network : {Network::kLark, Network::kTest}) {
      learn(search(network), network);
      if (!known_.empty()) return network;
    }
    return none_found();
  }

  tl::expected<Network, std::string> ask_network() const {
    std::vector<Address> asked = named_;
    if (asked.size() > 2) std::rotate(asked.begin() + 1, asked.begin() + 2, asked.end());  // the checker last
    std::vector<Network> said;
    std::string troubles = "no gateway can be used:";
    for (auto address = asked.begin(); address != asked.end() && said.size() < 2; ++address) {
      const auto fees = ApiClient::of_gateway(list_.url_of(*address), options_.proxy).get("/v1/fees");
      const boost::json::value* word = fees ? fees->as_object().if_contains("network") : nullptr;
      const auto network =
          word != nullptr && word->is_string() ? parse_network(word->get_string()) : std::nullopt;
      if (network) said.push_back(*network);
      troubles +=
          "\n  " + (fees ? address->text() + " answered, but not as a gateway does" : fees.error().message);
    }
    if (said.empty()) return tl::unexpected(troubles);
    if (said.front() != said.back())
      return tl::make_unexpected("the gateways name different networks; give --network");
    return said.front();
  }

  const GatewayOptions& options_;
  std::vector<Address> named_;
  GatewayList list_;
  KnownGateways& known_ = list_.known;
  bool searched_ = false;
};

}  // namespace

tl::expected<GatewayBackend, std::string> choose_gateways(const GatewayOptions& options,
                                                          const std::filesystem::path& wallet) {
  const std::filesystem::path file = wallet.string() + ".gateways";
  // Somebody who only looks, and has no wallet, gets the named gateways in the order given.
  const bool lasts = std::filesystem::exists(wallet) || !options.seeds.empty();
  const auto cannot_save = [&] {
    return tl::unexpected(fmt::format("cannot save {}: {}", file.string(), std::strerror(errno)));
  };
  // Or two first commands would draw two lists. Where no lock can be made, no list can be saved either.
  // NFS locks only what is open for writing.
  const std::string lock = file.string() + ".lock";
  const bool is_writable = ::access(lock.c_str(), W_OK) == 0 || errno == ENOENT;
  const WalletDescriptor turn(lock, (is_writable ? O_WRONLY : O_RDONLY) | (lasts ? O_CREAT : 0));
  if (turn.is_open() && !turn.lock()) return cannot_save();
  const auto before = read_known_gateways(file);
  if (!before) return tl::unexpected(before.error());
  GatewayChoice choice(options, wallet, *before);
  auto gateways = choice.choose();
  const std::string lines = choice.list().lines();
  if (!gateways || !lasts || lines == before->lines()) return gateways;
  const std::string draft = file.string() + ".new";
  const WalletDescriptor out(draft, O_WRONLY | O_CREAT | O_TRUNC);
  if (!out.is_open() || !out.append(lines) || std::rename(draft.c_str(), file.c_str()) != 0 ||
      !WalletDescriptor(std::filesystem::absolute(file).parent_path(), O_RDONLY).sync())
    return cannot_save();
  return gateways;
}

}  // namespace larkspur
