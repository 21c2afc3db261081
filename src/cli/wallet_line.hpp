// The lines that follow the key in a wallet's file:
//
//   used-nonce N EXPIRY HEX .   this payment was signed, and may have been sent
//   replacement N EXPIRY HEX .  so was this bump or cancellation of it
//   reported N ID .             its command has told the user how it ended
//   free-nonce N ID .           the node refused it for good, and it never travelled
//   used-nonce N EXPIRY .       somebody else holds N, as when the file was copied
//   free-nonce N .              nobody does after all
//
// Each ends in a full stop, since a number that a crash has cut short is still a number. Spaces and case mean
// nothing. A line that is lost may be a payment that is made twice, so whatever else a file holds is an
// error.
#pragma once

#include <tl/expected.hpp>

#include "chain/larkspur_chain.hpp"

namespace larkspur {

struct WalletLine {
  enum class Kind : std::uint8_t { kNothing, kUsed, kReplacement, kReported, kFree };

  // A line that was cut short says nothing, unless it has a whole payment or reports one. That errs on the
  // safe side: the first may have been sent, and the second was true before its first byte was written.
  Kind kind = Kind::kNothing;
  bool cut_short = false;
  std::uint64_t nonce = 0;
  Minute expiry = 0;
  std::optional<RawTx> payment;
  std::string id;  // or as much as there is of it

  // Nothing unless the text is blank, or is such a line, or the start of one.
  static std::optional<WalletLine> parse(std::string_view text);
};

// The numbers of the lines that were cut short, from 1. The error names a line that makes no sense, or that
// shows that another is lost. It never quotes one, which may hold a key.
tl::expected<std::vector<std::size_t>, std::string> check_wallet_lines(std::string_view lines);

std::string signed_line(const RawTx& payment);
std::string replacement_line(const RawTx& payment);
std::string reported_line(const RawTx& payment);
std::string refused_line(const RawTx& payment);
std::string used_nonce_line(std::uint64_t nonce, Minute expiry);

}  // namespace larkspur
