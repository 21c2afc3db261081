#include "lab/capacity/measured_node.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <fstream>

#include "node/contact_files.hpp"

namespace larkspur::lab {
namespace {

cpu_set_t own_cores() {
  cpu_set_t cores;
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

void move_to(const cpu_set_t& cores) { ::sched_setaffinity(0, sizeof cores, &cores); }

std::size_t cached_bytes(int file) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  const auto size = static_cast<std::size_t>(::lseek(file, 0, SEEK_END));
  void* mapped = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) return 0;  // it is empty, or a folder
  std::vector<unsigned char> pages((size + page - 1) / page);
  ::mincore(mapped, size, pages.data());
  ::munmap(mapped, size);
  return page * std::ranges::count_if(pages, [](unsigned char state) { return (state & 1) != 0; });
}

}  // namespace

cpu_set_t take_cores(std::size_t count) {
  cpu_set_t left = own_cores();
  if (std::cmp_less_equal(CPU_COUNT(&left), count))
    throw std::runtime_error("--cores: too few cores are left for the load and the other nodes");
  cpu_set_t taken{};
  for (int core = 0; std::cmp_less(CPU_COUNT(&taken), count); ++core) {
    if (CPU_ISSET(core, &left)) CPU_SET(core, &taken);
    CPU_CLR(core, &left);
  }
  move_to(left);
  return taken;
}

MeasuredNode::MeasuredNode(const std::filesystem::path& program, std::filesystem::path folder,
                           std::vector<std::string> flags, std::optional<cpu_set_t> cores)
    : folder_(std::move(folder)),
      command_{.arguments = std::move(flags), .log = folder_.string() + ".log", .kind = NodeKind::kPublic},
      cores_(cores) {
  command_.arguments.insert(command_.arguments.begin(), {program, "node", "--network=test", "--ledger=chain",
                                                         "--api=127.0.0.1:0", "--data=" + folder_.string()});
  start();
}

void MeasuredNode::start() {
  const cpu_set_t ours = own_cores();
  move_to(cores_.value_or(ours));
  ChildProcess& process = process_.emplace(command_);
  move_to(ours);

  std::optional<std::string> address;
  while (!(address = read_line(folder_ / kApiAddressFile))) {
    if (const auto ending = process.ending()) fail(*ending);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  api_port_ = Address::parse(*address).value().port;
}

void MeasuredNode::restart() {
  // Its peers know only the port that it had.
  if (const auto address = read_line(folder_ / kListenAddressFile)) {
    std::ranges::replace(command_.arguments, std::string("--listen=127.0.0.1:0"), "--listen=" + *address);
  }
  kill();
  std::filesystem::remove(folder_ / kApiAddressFile);
  start();
  get("/v1/status");
}

std::uint16_t MeasuredNode::gateway_port() const {
  return Address::parse(read_line(folder_ / kPublicApiAddressFile).value_or("")).value().port;
}

std::string MeasuredNode::listen_address() const {
  return read_line(folder_ / kListenAddressFile).value_or("");
}

std::uintmax_t MeasuredNode::disk_bytes() const {
  std::uintmax_t bytes = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder_)) {
    std::error_code gone;
    if (const std::uintmax_t size = file.file_size(gone); !gone) bytes += size;
  }
  return bytes;
}

std::uintmax_t MeasuredNode::drop_cached_files() const {
  std::uintmax_t bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder_)) {
    const int file = ::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;
    bytes += cached_bytes(file);
    ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    ::close(file);
  }
  return bytes;
}

ApiClient::Reply MeasuredNode::ask(const std::function<void(ApiClient&, ApiClient::Handler)>& request) const {
  asio::io_context loop(1);
  ApiClient client(loop);
  std::optional<ApiClient::Reply> reply;
  request(client, [&](std::optional<ApiClient::Reply> given) { reply = std::move(given); });
  loop.run();
  if (!reply) fail("gave no answer");
  return std::move(*reply);
}

boost::json::value MeasuredNode::get(const std::string& target) const {
  const auto reply =
      ask([&](ApiClient& client, auto handler) { client.get(api_port_, target, std::move(handler)); });
  if (reply.status != 200) fail(fmt::format("answered {} with {}", target, reply.body));
  return boost::json::parse(reply.body, boost::json::make_shared_resource<boost::json::monotonic_resource>());
}

bool MeasuredNode::feed(const ChainView& chain, bool newest, NextStep written) const {
  asio::io_context loop(1);
  ApiClient client(loop);
  ChainFeeder feeder(client);
  feeder.expect(std::move(written));
  std::optional<ChainFeeder::Failure> failure;
  feeder.feed({api_port_, folder_}, chain, newest, [&](const auto& taken) {
    if (!taken) failure = taken.error();
  });
  loop.run();
  if (failure && !failure->is_passing) fail(failure->why);
  if (failure) get("/v1/status");  // which throws if it has died
  return !failure;
}

void MeasuredNode::fail(const std::string& what) const {
  std::ifstream log(command_.log);
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  throw std::runtime_error(fmt::format("{} {}. Its log ends: {}", folder_.filename().string(), what, last));
}

}  // namespace larkspur::lab
