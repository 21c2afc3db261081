// Tells which of a plan's transactions an id on the wire stands for.
#pragma once

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// Any thread may ask. An id that no wallet made gives kUnknownTx.
class TxDirectory {
 public:
  virtual ~TxDirectory() = default;
  virtual TxIndex find(const TxId& id) const = 0;
  // The earliest transaction with this short id.
  virtual TxIndex first(ShortId id) const = 0;
  // Whether several have it.
  virtual bool shared(ShortId id) const = 0;
};

}  // namespace larkspur::lab
