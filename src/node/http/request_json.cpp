#include "node/http/request_json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/value_stack.hpp>

namespace larkspur {
namespace {

// Builds a document as Boost's own parser does, which keeps the last of two members with one name.
class StrictJsonBuilder {
 public:
  using Error = boost::json::error_code;
  using Text = boost::json::string_view;

  // NOLINTBEGIN(readability-identifier-naming): Boost asks for these names
  static constexpr std::size_t max_object_size = boost::json::object::max_size();
  static constexpr std::size_t max_array_size = boost::json::array::max_size();
  static constexpr std::size_t max_key_size = boost::json::string::max_size();
  static constexpr std::size_t max_string_size = boost::json::string::max_size();
  // NOLINTEND(readability-identifier-naming)

  struct Values {
    // A snapshot has millions of small documents, which then need no heap.
    alignas(boost::json::value) std::array<unsigned char, 512> room;
    boost::json::value_stack stack{{}, room.data(), room.size()};
  };

  Values document;
  LongLists* lists = nullptr;
  std::optional<std::string> repeated;

  bool on_key_part(Text part, std::size_t /*size*/, Error& /*error*/) {
    name_.append(part);
    return true;
  }
  bool on_key(Text last_part, std::size_t /*size*/, Error& /*error*/) {
    values().push_key(name_.empty() ? names_.emplace_back(last_part.data(), last_part.size())
                                    : names_.emplace_back(std::exchange(name_, {}).append(last_part)));
    return true;
  }
  bool on_object_begin(Error& /*error*/) { return is_object_.push_back(true), true; }
  bool on_object_end(std::size_t members, Error& /*error*/) {
    const std::span own = std::span(names_.data(), names_.size()).last(members);
    // Most names differ in their length, which is quicker to see.
    std::ranges::sort(own, [](const std::string& left, const std::string& right) {
      return left.size() != right.size() ? left.size() < right.size() : left < right;
    });
    if (const auto twice = std::ranges::adjacent_find(own); twice != own.end()) repeated = *twice;
    names_.resize(names_.size() - members);
    is_object_.pop_back();
    return values().push_object(members), end_value();
  }

  bool on_array_begin(Error& /*error*/) {
    const bool is_offered = lists != nullptr && !list_ && !is_object_.empty() && is_object_.back();
    is_object_.push_back(false);
    if (auto reader = is_offered ? lists->begin(names_.back()) : nullptr)
      list_ = std::make_unique<List>(std::move(reader), is_object_.size());
    return true;
  }
  bool on_array_end(std::size_t items, Error& /*error*/) {
    if (is_in_list()) {
      list_.reset();
      values().push_uint64(lists_read_++);
      items = 1;
    }
    is_object_.pop_back();
    return values().push_array(items), end_value();
  }
  bool on_string_part(Text part, std::size_t /*size*/, Error& /*error*/) {
    return values().push_chars(part), true;
  }
  bool on_string(Text part, std::size_t /*size*/, Error& /*error*/) {
    return values().push_string(part), end_value();
  }
  bool on_int64(std::int64_t value, Text /*text*/, Error& /*error*/) {
    return values().push_int64(value), end_value();
  }
  bool on_uint64(std::uint64_t value, Text /*text*/, Error& /*error*/) {
    return values().push_uint64(value), end_value();
  }
  bool on_double(double value, Text /*text*/, Error& /*error*/) {
    return values().push_double(value), end_value();
  }
  bool on_bool(bool value, Error& /*error*/) { return values().push_bool(value), end_value(); }
  bool on_null(Error& /*error*/) { return values().push_null(), end_value(); }

  static bool on_document_begin(Error& /*error*/) { return true; }
  static bool on_document_end(Error& /*error*/) { return true; }
  static bool on_number_part(Text /*part*/, Error& /*error*/) { return true; }
  static bool on_comment_part(Text /*part*/, Error& /*error*/) { return true; }
  static bool on_comment(Text /*part*/, Error& /*error*/) { return true; }

 private:
  // A long one. Each of its items is a document of its own.
  struct List {
    List(LongLists::ItemReader its_reader, std::size_t its_depth)
        : reader(std::move(its_reader)), depth(its_depth) {
      begin_item();
    }
    // With new memory, since Boost's `release` leaves each block twice the size of the last.
    void begin_item() { item.stack.reset(&memory.emplace(room.data(), room.size())); }

    LongLists::ItemReader reader;
    std::size_t depth;
    std::array<unsigned char, 4096> room;
    std::optional<boost::json::monotonic_resource> memory;
    Values item;
  };

  boost::json::value_stack& values() { return (list_ ? list_->item : document).stack; }
  bool is_in_list() const { return list_ && list_->depth == is_object_.size(); }
  bool end_value() {
    if (!is_in_list()) return true;
    list_->reader(values().release());
    list_->begin_item();
    return true;
  }

  std::unique_ptr<List> list_;
  std::uint64_t lists_read_ = 0;
  boost::container::small_vector<bool, 8> is_object_;     // or else a list, for each that has not ended
  std::string name_;                                      // the part that has come
  boost::container::small_vector<std::string, 8> names_;  // of the objects that have not ended
};

}  // namespace

tl::expected<boost::json::object, BadField> parse_object(std::string_view text, std::string_view foremost,
                                                         boost::json::storage_ptr memory, LongLists* lists) {
  // RFC 8259, 8.1, lets a parser ignore it, and PowerShell writes it.
  if (constexpr std::string_view kMark = "\xEF\xBB\xBF"; text.starts_with(kMark))
    text.remove_prefix(kMark.size());
  const auto refuse = [&](std::string_view body) {
    return wrong_field(std::string(foremost),
                       fmt::format("must be a member of a JSON object, and the body {}", body));
  };
  boost::json::basic_parser<StrictJsonBuilder> parser({});
  StrictJsonBuilder& built = parser.handler();
  built.document.stack.reset(std::move(memory));
  built.lists = lists;
  boost::json::error_code error;
  const std::size_t read = parser.write_some(false, text.data(), text.size(), error);
  if (error || read < text.size()) return refuse(fmt::format("is not JSON in UTF-8 after {} bytes", read));
  if (built.repeated) return wrong_field(std::move(*built.repeated), "is given twice");
  boost::json::value document = built.document.stack.release();
  if (!document.is_object()) return refuse("is some other JSON");
  return std::move(document.get_object());
}

std::optional<BadField> unknown_member(const boost::json::object& object,
                                       const std::vector<std::string_view>& known, std::string_view where) {
  for (const auto& member : object) {
    const std::string_view name = member.key();
    if (std::ranges::find(known, name) != known.end()) continue;
    return BadField{fmt::format("{}{}", where, name),
                    fmt::format("is not a member here, where there are `{}`", fmt::join(known, "`, `"))};
  }
  return std::nullopt;
}

tl::expected<boost::json::array, HttpResponse> parse_list(std::string_view text, std::string_view name,
                                                          std::size_t most, boost::json::storage_ptr memory) {
  auto members = parse_object(text, name, std::move(memory));
  if (!members) return tl::unexpected(members.error().response());
  if (const auto unknown = unknown_member(*members, {name})) return tl::unexpected(unknown->response());
  boost::json::value* list = members->if_contains(name);
  if (list == nullptr || !list->is_array())
    return tl::unexpected(HttpResponse::bad_field(name, "must be a list"));
  if (list->get_array().size() > most) {
    return tl::unexpected(HttpResponse::problem(
        413, "too-large", fmt::format("`{}` may list at most {}.", name, most), {{"field", name}}));
  }
  return std::move(list->get_array());
}

}  // namespace larkspur
