// What the stand-in chain is told beside real nodes, and how the labs of a cluster pass that on.
#pragma once

#include <string>
#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct ChainNews {
  using Time = std::chrono::duration<std::int32_t, std::milli>;
  // Any lower `what` is a transaction that a stream has shown.
  static constexpr TxIndex kBlock = kUnknownTx;         // is to be made
  static constexpr TxIndex kMakerKey = kUnknownTx - 1;  // the node, and the eight words of its key
  static constexpr TxIndex kDraft = kUnknownTx - 2;     // the node, the parent, `complete`, and the payments

  Time at{};
  TxIndex what = kBlock;
  std::vector<std::uint32_t> words{};

  // Eight bytes, and as many for each word. Machine 0 sends one for each payment to every machine.
  std::string bytes() const;
  bool operator==(const ChainNews&) const = default;
};

// Reads one machine's news, however that is cut into pieces.
class ChainNewsReader {
 public:
  std::size_t bytes_read() const { return read_; }
  // Takes what follows `bytes_read`.
  std::vector<ChainNews> read(std::string_view bytes);

 private:
  std::size_t read_ = 0;
  std::vector<std::uint32_t> words_;
};

}  // namespace larkspur::lab
