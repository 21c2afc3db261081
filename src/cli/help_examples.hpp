// The examples that end each command's `--help`.
#pragma once

#include <map>
#include <string>

namespace larkspur {

// By the command's last word.
inline const std::map<std::string, std::string> kHelpExamples{
    {"larkspur", R"(
  larkspur node --data hub --network test --listen 127.0.0.1:7400 &
  larkspur node --data home --network test --seed-node 127.0.0.1:7400 &
  larkspur wallet new
  larkspur wallet pay KEY 25 --order bill-17 --data home --wait
  larkspur wallet watch --all --data hub
  larkspur peers --data hub

Exit status: 0 done, 1 failed, 2 bad usage.)"},
    {"wallet", R"(
  larkspur wallet new
  larkspur wallet pay KEY 25 --order bill-17 --wait
  larkspur wallet status ID
  larkspur wallet watch)"},
    {"new", R"(
  larkspur wallet new
  larkspur wallet new --wallet shop.wallet --json)"},
    {"pay", R"(
  larkspur wallet pay KEY 25 --order bill-17 --memo 'two coffees' --wait
  larkspur wallet pay 'larkspur:KEY?amount=25&memo=order-17' --order bill-17
  larkspur wallet pay --to KEY --amount 25 --order bill-17 --data home --json
  larkspur wallet pay KEY 25 --order bill-17 --seed-node 192.0.2.1:7400 --proxy 127.0.0.1:9050)"},
    {"bump", R"(
  larkspur wallet bump ID
  larkspur wallet bump ID --fee 20000 --json)"},
    {"cancel", R"(
  larkspur wallet cancel ID
  larkspur wallet cancel ID --max-fee 50000 --timeout 600)"},
    {"status", R"(
  larkspur wallet status
  larkspur wallet status ID --data home --json)"},
    {"watch", R"(
  larkspur wallet watch --wallet shop.wallet
  larkspur wallet watch --payee KEY --after 1200 --json
  larkspur wallet watch --all --count 10)"},
    {"drain", R"(
  larkspur drain --data /var/lib/larkspur)"},
    {"peers", R"(
  larkspur peers
  larkspur peers --api 192.0.2.1:7401 --token-file api.token --json)"},
};

}  // namespace larkspur
