#include "lab/scenario/format/key_reader.hpp"

namespace larkspur::lab {

void KeyReader::text(std::string_view key, std::string& field) {
  const toml::node* node = take(key);
  if (node && !node->is_string()) return reject(key, "must be a string");
  if (node) field = node->as_string()->get();
}

void KeyReader::flag(std::string_view key, bool& field) {
  const toml::node* node = take(key);
  if (node && !node->is_boolean()) return reject(key, "must be true or false");
  if (node) field = node->as_boolean()->get();
}

void KeyReader::number_or(std::string_view key, std::string_view word, std::optional<double>& field,
                          Limits limits) {
  const toml::node* node = take(key);
  if (!node) return;
  if (node->is_number()) return convert(key, *node, field.emplace(), limits);
  if (node->value_or(std::string_view()) != word)
    reject(key, fmt::format("must be a number or \"{}\"", word));
}

ProtocolKeys KeyReader::everything() {
  ProtocolKeys keys;
  for (const auto& [key, node] : table_) {
    std::string& value = keys[std::string(key.str())];
    if (node.is_string()) {
      value = node.as_string()->get();
    } else if (node.is_integer()) {
      value = fmt::to_string(node.as_integer()->get());
    } else if (node.is_floating_point()) {
      value = fmt::to_string(node.as_floating_point()->get());
    } else if (node.is_boolean()) {
      value = fmt::to_string(node.as_boolean()->get());
    } else {
      reject(key, "must be a string, a number, true or false");
    }
  }
  return keys;
}

KeyReader KeyReader::table(std::string_view key) {
  static const toml::table empty;
  const toml::node* node = take(key);
  if (node && !node->is_table()) reject(key, fmt::format("must be a table, written [{}]", key));
  return {node && node->is_table() ? *node->as_table() : empty, fmt::format("{}{}.", path_, key), problem_};
}

std::vector<KeyReader> KeyReader::tables(std::string_view key) {
  std::vector<KeyReader> readers;
  const toml::node* node = take(key);
  if (!node) return readers;
  if (!node->is_array() || !std::all_of(node->as_array()->begin(), node->as_array()->end(),
                                        [](const toml::node& entry) { return entry.is_table(); })) {
    reject(key, fmt::format("must be a list of tables, each written [[{}]]", key));
    return readers;
  }
  for (const toml::node& entry : *node->as_array()) {
    readers.emplace_back(*entry.as_table(), fmt::format("{}{}.{}.", path_, key, readers.size()), problem_);
  }
  return readers;
}

void KeyReader::reject(std::string_view key, std::string_view why) {
  if (problem_.message) return;
  // A key left at its default is blamed on its table's line. Only what --set put in has no line.
  const toml::node* node = table_.get(key);
  const auto line = (node ? *node : table_).source().begin.line;
  const std::string place = line > 0 ? fmt::format(":{}", line) : node ? " (--set)" : "";
  problem_.message = fmt::format("{}{}: {}{}: {}", problem_.file, place, path_, key, why);
}

void KeyReader::finish() {
  for (const auto& [key, node] : table_) {
    if (!known_.contains(key.str())) {
      reject(key, fmt::format("unknown key; the keys here are {}", fmt::join(known_, ", ")));
    }
  }
}

const toml::node* KeyReader::take(std::string_view key) {
  known_.insert(key);
  return table_.get(key);
}

}  // namespace larkspur::lab
