// Reads the keys of one TOML table into fields, and says exactly where a bad one is.
#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>

#include "lab/scenario/format/keys.hpp"

namespace larkspur::lab {

// The first problem found in a file. Reading goes on after it, with defaults, to keep the callers simple.
struct FirstProblem {
  std::string_view file;
  std::optional<std::string> message;
};

class KeyReader {
 public:
  // `path` is what goes before each key in a message, such as "load.1.".
  KeyReader(const toml::table& table, std::string path, FirstProblem& problem)
      : table_(table), path_(std::move(path)), problem_(problem) {}

  // A key that is absent leaves its field alone.
  void text(std::string_view key, std::string& field);
  void flag(std::string_view key, bool& field);
  void number(std::string_view key, double& field, Limits limits) { whole(key, field, limits); }
  void number_or(std::string_view key, std::string_view word, std::optional<double>& field, Limits limits);

  void whole(std::string_view key, auto& field, Limits limits) {
    if (const toml::node* node = take(key)) convert(key, *node, field, limits);
  }

  void pair(std::string_view key, auto& first, auto& second, Limits limits) {
    const toml::node* node = take(key);
    if (!node) return;
    const toml::array* both = node->as_array();
    if (!both || both->size() != 2) return reject(key, "must be a list of two numbers");
    convert(key, (*both)[0], first, limits);
    convert(key, (*both)[1], second, limits);
  }

  template <typename Enumeration>
  void choice(std::string_view key, Enumeration& field) {
    const toml::node* node = take(key);
    if (!node) return;
    const auto words = spellings(field);
    const auto found = std::ranges::find(words, node->value_or(std::string_view()));
    if (found == words.end()) return reject(key, fmt::format("must be one of {}", fmt::join(words, ", ")));
    field = static_cast<Enumeration>(found - words.begin());
  }

  // Every key of the table, with its value as plain text.
  ProtocolKeys everything();
  // A reader for [key], which is empty if absent, and readers for each [[key]].
  KeyReader table(std::string_view key);
  std::vector<KeyReader> tables(std::string_view key);

  void reject(std::string_view key, std::string_view why);
  // Rejects any key that nothing has asked for.
  void finish();

 private:
  const toml::node* take(std::string_view key);

  template <typename Number>
  void convert(std::string_view key, const toml::node& node, Number& field, Limits limits) {
    // toml++ casts a real number to an integer before it looks at its size, which is undefined.
    const auto* real = node.as_floating_point();
    const bool readable = real ? real->get() >= limits.least && real->get() < 0x1p63 : node.is_integer();
    const std::optional<Number> value = readable ? node.value<Number>() : std::nullopt;
    if (value && static_cast<double>(*value) >= limits.least && static_cast<double>(*value) <= limits.most) {
      field = *value;
    } else {
      reject(key, fmt::format("must be a {}number from {} to {}", std::is_integral_v<Number> ? "whole " : "",
                              limits.least, limits.most));
    }
  }

  const toml::table& table_;
  std::string path_;
  FirstProblem& problem_;
  std::set<std::string_view> known_;
};

}  // namespace larkspur::lab
