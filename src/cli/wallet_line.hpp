// The lines that follow the key in a wallet's file:
//
//   order N EXPIRY ORDER HOW FEES CHECK HEX .
//       This payment was signed with nonce N, and may have been sent. ORDER is its order's id in hex, or `-`
//       for the payment's own. HOW is `once` or `again`, FEES is --fee/--max-fee, and CHECK hashes the three.
//   replacement N EXPIRY HEX .  so was this bump or cancellation of it
//   printed N ID .              a command without --order has printed it, and is about to succeed
//   reported N ID .             a command has succeeded with it. After `printed`, this is not synced.
//   free-nonce N ID .           the node refused it for good
//   was-sent N ID .             but it has travelled after all, or may have
//   given-up N ID .             its order may have another nonce
//   confirmed N ID .            what was last seen of its order. Or `replaced`, or `unsettled` after a
//                               reorganisation, or `withdrawn` if both it and its cancellation expired
//   was-paid N ID .             as `confirmed`, but only on the payee's word
//
// Older programs wrote these too:
//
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

// The flags of the command that signed an order's payment.
struct OrderCall {
  bool again = false;
  std::string fees;  // one word
};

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
    kConfirmed,
    kWasPaid,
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
  std::optional<OrderCall> call;
  std::string order;  // its id, unless that is the payment's

  // Nothing unless the text is blank, or is such a line, or the start of one.
  static std::optional<WalletLine> parse(std::string_view text);
};

// The numbers of the lines that were cut short, from 1. The error names a line that makes no sense, or that
// shows that another is lost. It never quotes one, which may hold a key.
tl::expected<std::vector<std::size_t>, std::string> check_wallet_lines(std::string_view lines);

std::string order_line(const RawTx& payment, std::string_view order, const OrderCall& call);
std::string replacement_line(const RawTx& payment);
// Any of the lines that name a payment by its id.
std::string note_line(WalletLine::Kind kind, const RawTx& payment);

}  // namespace larkspur
