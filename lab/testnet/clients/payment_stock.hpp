// Every payment of a plan, signed before the run and kept in a file. Each lab of a cluster needs them all,
// for their ids and for the blocks. Signing them as blocks are made would take more than a core in a spike,
// and keeping them in memory would take 7 GB in half an hour.
//
// A lab that rejoins finds the file again. It signs anew only if that is torn, or of another run.
#pragma once

#include <filesystem>

#include "lab/scenario/plan/plan.hpp"
#include "store/disk/posix_file.hpp"

namespace larkspur::lab {

// Any thread may read it.
class PaymentStock {
 public:
  // `sign` is called on all cores, and `on_id` is then told of each payment. Throws if the disk fails.
  PaymentStock(const Plan& plan, const std::filesystem::path& file, std::uint64_t run,
               const std::function<RawTx(TxIndex)>& sign,
               const std::function<void(const TxId&, TxIndex)>& on_id);

  RawTx body_of(TxIndex tx) const;

 private:
  mutable store::PosixFile file_;     // the ids, a hash of those and of the run, and the bodies
  std::vector<std::size_t> offsets_;  // of each body, and of the end
};

}  // namespace larkspur::lab
