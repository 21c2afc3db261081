// The lines that follow the key in a wallet's file:
//
//   order N EXPIRY ORDER HOW FEES CHECK HEX .
//       This payment was signed with nonce N, and may have been sent. ORDER is its order's id in hex, HOW is
//       `once`, FEES is --fee/--max-fee, and CHECK hashes the three.
//   replacement N EXPIRY HEX .  so was this bump or cancellation of it
//   reported N ID .             a command has come to its end with it
//   given-up N ID .             its order may have another nonce
//   final N ID [GATEWAYS] .     a final block has confirmed it, on the word of any GATEWAYS, in hex
//   was-paid N ID .             so the payee says
//   unsettled N ID .            a ledger has shown such a word to be wrong
//   paid-by N ID [OTHER] .      its order's payee has got OTHER, which the file lacks. None ends that word.
//   was-sent N ID .             it holds its nonce again, after `free-nonce`
//
// Older programs wrote these too. Their ORDER may be `-` for the payment's own id, and their HOW `again`.
//
//   confirmed N ID .            a block has confirmed it, which may not have been final. Or `replaced`.
//   withdrawn N ID .            both it and its cancellation have expired
//   printed N ID .              this says nothing any more
//   free-nonce N ID .           the node has refused it
//   used-nonce N EXPIRY HEX .   as `order`, without one
//   used-nonce N EXPIRY .       a payment holds N that the file does not have
//   free-nonce N .              none does after all
//
// Each ends in a full stop, since a number that a crash has cut short is still a number. Spaces and case mean
// nothing. A line that is lost may be a payment that is made twice, so whatever else a file holds is an
// error.
#pragma once

#include <tl/expected.hpp>

#include "chain/larkspur_chain.hpp"

namespace larkspur {

struct WalletLine {
  enum class Kind : std::uint8_t {
    kNothing,
    kUsed,
    kReplacement,
    kPrinted,
    kReported,
    kFree,
    kWasSent,
    kGivenUp,
    kFinal,
    kConfirmed,
    kWasPaid,
    kPaidBy,
    kReplaced,
    kUnsettled,
    kWithdrawn
  };

  // A line that was cut short says nothing, unless it has a whole payment or reports one. That errs on the
  // safe side: the first may have been sent, and the second was true before its first byte was written.
  Kind kind = Kind::kNothing;
  bool cut_short = false;
  std::uint64_t nonce = 0;
  Minute expiry = 0;
  std::optional<RawTx> payment;
  std::string id;  // or as much as there is of it
  std::vector<std::string> gateways;
  std::optional<TxId> paid_by;
  std::optional<std::string> fee_flags;
  std::string order;  // its id, unless that is the payment's

  // Nothing unless the text is blank, or is such a line, or the start of one.
  static std::optional<WalletLine> parse(std::string_view text);
};

// The numbers of the lines that were cut short, from 1. The error names a line that makes no sense, or that
// shows that another is lost. It never quotes one, which may hold a key.
tl::expected<std::vector<std::size_t>, std::string> check_wallet_lines(std::string_view lines);
// Of lines that it has passed.
std::vector<WalletLine> parse_lines(std::string_view lines);

std::string order_line(const RawTx& payment, std::string_view order, std::string_view fee_flags);
std::string replacement_line(const RawTx& payment);
std::string final_line(const RawTx& payment, const std::vector<std::string>& gateways);
std::string paid_by_line(const RawTx& payment, const TxId& other);
// Any of the other lines that name a payment by its id.
std::string note_line(WalletLine::Kind kind, const RawTx& payment);

}  // namespace larkspur
