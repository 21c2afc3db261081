// What the encodings of `Bodies` cost in time, and what they save. journal/compact-encoding.md has the
// figures.
#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "chain/larkspur_chain.hpp"
#include "larkspur/protocol/link_codec.hpp"

namespace larkspur::wire {
namespace {

enum Encoding : std::uint8_t { kPlain, kWithoutKeys, kWithKeys };
constexpr std::size_t kLinks = 120;
constexpr std::size_t kBatch = 45;  // what a pusher sends at once at 3,000 tx/s

struct EncodedChain final : Chain {
  static Traits traits_for(Encoding encoding) {
    Traits traits = larkspur_chain().traits();
    if (encoding == kPlain) traits.layout = {};
    for (Field& field : traits.layout.fields) {
      if (encoding == kWithoutKeys && field.kind == Field::Kind::kKey) field.kind = Field::Kind::kSteady;
    }
    return traits;
  }
  explicit EncodedChain(Encoding encoding) : Chain(traits_for(encoding)) {}
  std::optional<Header> read(ByteView bytes) const override { return larkspur_chain().read(bytes); }
  bool verify(const RawTx& /*transaction*/) const override { return true; }
};

// Of 300 bytes each. With no `keys`, every payer and payee is new. Otherwise the nth is drawn about in
// proportion to 1/n.
std::vector<Message> batches(double keys) {
  std::mt19937_64 random(1);
  const auto log_uniform = [&](double most) {
    return static_cast<std::uint64_t>(std::pow(most, std::uniform_real_distribution()(random)));
  };
  std::vector<Message> all(2000, Bodies{});
  for (std::size_t made = 0; made < all.size() * kBatch; ++made) {
    Bytes bytes(300);
    const auto put = [&](std::size_t offset, auto value) {
      std::memcpy(&bytes[offset], &value, sizeof value);
    };
    for (const std::size_t key : {layout::kPayer, layout::kPayee})
      put(key, keys > 0 ? log_uniform(keys) : random());
    put(layout::kAmount, log_uniform(1e9));
    put(layout::kFee, 300 + random() % 300);
    put(layout::kNonce, random() % 100);
    put(layout::kMemoLength, static_cast<std::uint16_t>(bytes.size() - layout::kMinSize));
    std::get<Bodies>(all[made / kBatch]).transactions.push_back(larkspur_tx(std::move(bytes)));
  }
  return all;
}

LinkCodec greeted(const Chain& chain) {
  LinkCodec codec(chain);
  Bytes hello;
  codec.encode(Hello{}, hello);
  codec.decode(hello);
  return codec;
}

void report(benchmark::State& state, std::size_t transactions, std::size_t bytes) {
  const auto count = static_cast<double>(transactions);
  state.counters["each"] = {count, benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
  state.counters["bytes_each"] = static_cast<double>(bytes) / count;
}

void sending_on_120_links(benchmark::State& state) {
  const EncodedChain chain(static_cast<Encoding>(state.range(0)));
  const std::vector<Message> all = batches(static_cast<double>(state.range(1)));
  std::vector<LinkCodec> links(kLinks, greeted(chain));
  Bytes out;
  std::size_t sent = 0;
  std::size_t bytes = 0;
  while (state.KeepRunning()) {
    out.clear();
    links[sent % kLinks].encode(all[sent / kLinks % all.size()], out);
    bytes += out.size();
    ++sent;
  }
  report(state, sent * kBatch, bytes);
}
BENCHMARK(sending_on_120_links)
    ->ArgNames({"encoding", "keys"})
    ->ArgsProduct({{kPlain, kWithoutKeys, kWithKeys}, {0, 14'000}})
    ->Iterations(kLinks * 2000);

// This includes hashing each transaction for its id.
void receiving(benchmark::State& state) {
  const EncodedChain chain(static_cast<Encoding>(state.range(0)));
  LinkCodec sender = greeted(chain);
  std::vector<Bytes> stream;
  for (const Message& message : batches(0)) sender.encode(message, stream.emplace_back());
  std::size_t received = 0;
  std::size_t bytes = 0;
  while (state.KeepRunning()) {
    LinkCodec receiver(chain);
    for (const Bytes& message : stream) {
      received += std::get<Bodies>(receiver.decode(message).value()).transactions.size();
      bytes += message.size();
    }
  }
  report(state, received, bytes);
}
BENCHMARK(receiving)->ArgName("encoding")->DenseRange(kPlain, kWithKeys);

}  // namespace
}  // namespace larkspur::wire
