#include "relay/boundary/protocol_keys.hpp"

#include <cmath>

#include "tx/decimal.hpp"

namespace larkspur {
namespace {

std::optional<Duration> seconds(std::string_view text, double least = 0) {
  const auto value = parse_decimal<double>(text, least, 1e8);
  return value ? std::optional(Duration(std::llround(*value * 1e6))) : std::nullopt;
}

std::optional<Delay> delay(std::string_view text) {
  std::optional<Duration> most = Duration::max();
  if (const auto dots = text.find(".."); dots != std::string_view::npos) {
    most = seconds(text.substr(dots + 2));
    text = text.substr(0, dots);
  }
  std::optional<Duration> mean = Duration{};
  if (const auto word = text.find("exp("); word != std::string_view::npos && text.ends_with(')')) {
    if (word > 0 && text[word - 1] != '+') return std::nullopt;
    mean = seconds(text.substr(word + 4, text.size() - word - 5), 0.001);
    text = word == 0 ? "0" : text.substr(0, word - 1);
  }
  const auto least = seconds(text);
  if (!least || !mean || !most || *most < *least) return std::nullopt;
  if (*mean == Duration{} && *most != Duration::max()) return Delay::between(*least, *most);
  return Delay{*least, {}, *mean, *most};
}

template <typename T, typename Parse>
SettingReader parsed(T& field, std::string expects, const Parse& parse) {
  return {std::move(expects), [&field, parse](std::string_view text) {
            const auto value = parse(text);
            if (value) field = static_cast<T>(*value);
            return value.has_value();
          }};
}

SettingReader count_reader(unsigned& field, unsigned least, unsigned most) {
  const std::string expects = "a whole number from " + std::to_string(least) + " to " + std::to_string(most);
  return parsed(field, expects, [=](std::string_view text) {
    const auto value = parse_decimal<double>(text, least, most);
    return value && *value == std::floor(*value) ? value : std::nullopt;
  });
}

SettingReader wait_reader(Duration& field) {
  return parsed(field, "seconds, or 0 for none", [](std::string_view text) { return seconds(text); });
}

SettingReaders readers_of(Settings& settings) {
  return {
      {"stem_hops", count_reader(settings.stem_hops, 1, wire::kMaxStemHops)},
      {"relay_embargo", reader_of(settings.relay_embargo)},
      {"origin_embargo", reader_of(settings.origin_embargo)},
      {"restems", count_reader(settings.restems, 0, tuning::kFirstHopsInUse - 1)},
      {"first_hop_wait", wait_reader(settings.first_hop_wait)},
      {"usual_hop_wait", wait_reader(settings.usual_hop_wait)},
      {"public_delay", reader_of(settings.public_delay)},
      {"home_delay", reader_of(settings.home_delay)},
      {"home_pushers", count_reader(settings.home_pushers, 1, tuning::kOutboundLinks)},
      {"public_pushers", count_reader(settings.public_pushers, 1, tuning::kOutboundLinks)},
      {"home_offer_wait", reader_of(settings.home_offer_wait)},
      {"public_offer_wait", reader_of(settings.public_offer_wait)},
      {"request_timeout", reader_of(settings.request_timeout)},
      {"tally_period", reader_of(settings.tally_period)},
      {"grace", reader_of(settings.grace)},
      {"overload_per_second",
       parsed(settings.overload_per_second, "payments a second, 3,600 or more",
              [](std::string_view text) { return parse_decimal<double>(text, 3600, 1e9); })},
      {"sender_cap", parsed(settings.sender_cap, "bytes, 1,024 or more",
                            [](std::string_view text) { return parse_decimal<double>(text, 1024, 1e9); })},
      {"clock_probation", reader_of(settings.clock_probation)},
      {"keep_alive", reader_of(settings.keep_alive)},
      {"dead_after", reader_of(settings.dead_after)},
  };
}

std::optional<BadSetting> weakens_the_stem(const Settings& settings) {
  const Settings usual;
  const auto refuse = [](const char* key, const std::string& limit) {
    return BadSetting{key, limit + ", because this node has no setting that turns the stem off"};
  };
  if (settings.stem_hops < usual.stem_hops) return refuse("stem_hops", "must be at least its default");
  for (const auto& [key, embargo] : {std::pair{"relay_embargo", &Settings::relay_embargo},
                                     {"origin_embargo", &Settings::origin_embargo}}) {
    if (2 * (settings.*embargo) < usual.*embargo)
      return refuse(key, "must be at least half as long as its default");
  }
  return std::nullopt;
}

}  // namespace

SettingReader reader_of(Delay& field) {
  return parsed(field, R"(a delay such as 4, "0.3..1" or "2+exp(3)..7")", delay);
}

SettingReader reader_of(Duration& field) {
  return parsed(field, "seconds, 0.001 or more", [](std::string_view text) { return seconds(text, 0.001); });
}

std::vector<std::string> protocol_key_names() {
  Settings any;
  std::vector<std::string> names{"design"};
  for (const auto& key : readers_of(any)) names.push_back(key.first);
  return names;
}

tl::expected<void, BadSetting> apply_keys(Settings& settings, const ProtocolKeys& keys, SettingReaders more) {
  more.merge(readers_of(settings));
  for (const auto& [name, text] : keys) {
    const auto reader = more.find(name);
    if (reader == more.end()) return tl::unexpected(BadSetting{name, "is not a protocol setting"});
    if (!reader->second.store(text))
      return tl::unexpected(BadSetting{name, "must be " + reader->second.expects + ", not " + text});
  }
  if (settings.dead_after <= settings.keep_alive) {
    return tl::unexpected(BadSetting{keys.contains("dead_after") ? "dead_after" : "keep_alive",
                                     "must leave dead_after above keep_alive"});
  }
  return {};
}

tl::expected<Settings, BadSetting> make_settings(const ProtocolKeys& keys) {
  const SettingReader design{
      "default, because this node has no setting that turns the stem off (larkspur-lab runs other designs)",
      [](std::string_view text) { return text == "default"; }};
  Settings settings;
  if (auto applied = apply_keys(settings, keys, {{"design", design}}); !applied)
    return tl::unexpected(applied.error());
  if (const auto bad = weakens_the_stem(settings)) return tl::unexpected(*bad);
  return settings;
}

}  // namespace larkspur
