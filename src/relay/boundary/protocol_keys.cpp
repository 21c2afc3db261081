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

using larkspur::reader_of;
SettingReader reader_of(Duration& field) {
  return parsed(field, "seconds, 0.01 or more", [](std::string_view text) { return seconds(text, 0.01); });
}
SettingReader reader_of(double& field) {
  return parsed(field, "a chance from 0 to 1",
                [](std::string_view text) { return parse_decimal<double>(text, 0, 1); });
}
SettingReader reader_of(unsigned& field) {
  return parsed(field, "a whole number from 0 to 16", [](std::string_view text) {
    const auto value = parse_decimal<double>(text, 0, 16);
    return value && *value == std::floor(*value) ? value : std::nullopt;
  });
}

SettingReaders readers_of(Settings& settings) {
  return {
      {"epoch", reader_of(settings.epoch)},
      {"fluff_chance", reader_of(settings.fluff_chance)},
      {"home_stem_interval", reader_of(settings.home_stem_interval)},
      {"relay_embargo", reader_of(settings.relay_embargo)},
      {"home_embargo", reader_of(settings.home_embargo)},
      {"origin_embargo", reader_of(settings.origin_embargo)},
      {"restems", reader_of(settings.restems)},
      {"inbound_delay", reader_of(settings.inbound_delay)},
      {"push_delay", reader_of(settings.push_delay)},
      {"remote_margin", reader_of(settings.remote_margin)},
      {"launch_pushes", reader_of(settings.launch_pushes)},
      {"quarantine_share", reader_of(settings.quarantine_share)},
      {"quarantine_wait", reader_of(settings.quarantine_wait)},
      {"tally_period", reader_of(settings.tally_period)},
      {"grace", reader_of(settings.grace)},
      {"request_timeout", reader_of(settings.request_timeout)},
      {"inbound_head_start", reader_of(settings.inbound_head_start)},
      {"overload_per_second",
       parsed(settings.overload_per_second, "payments a second, 5,700 or more",
              [](std::string_view text) { return parse_decimal<double>(text, 5700, 1e9); })},
      {"sender_cap", parsed(settings.sender_cap, "bytes, 1,024 or more",
                            [](std::string_view text) { return parse_decimal<double>(text, 1024, 1e9); })},
      {"clock_probation", reader_of(settings.clock_probation)},
      {"keep_alive", reader_of(settings.keep_alive)},
      {"dead_after", reader_of(settings.dead_after)},
  };
}

// The wait that nine draws in ten reach. A delay's shortest draw says little if it is exponential.
Duration short_draw(const Delay& delay) {
  return std::min(delay.most, delay.least + (delay.spread + delay.exponential_mean) / 10);
}

std::optional<BadSetting> weakens_the_stem(const Settings& settings) {
  const Settings usual;
  const auto refuse = [](const char* key, const std::string& limit) {
    return BadSetting{key, limit + ", because this node has no setting that turns the stem off"};
  };
  if (settings.fluff_chance > 2 * usual.fluff_chance)
    return refuse("fluff_chance", "must be at most twice its default");
  if (settings.home_stem_interval > 2 * usual.home_stem_interval)
    return refuse("home_stem_interval", "must be at most twice its default");
  for (const auto& [key, embargo] : {std::pair{"relay_embargo", &Settings::relay_embargo},
                                     {"home_embargo", &Settings::home_embargo},
                                     {"origin_embargo", &Settings::origin_embargo}}) {
    if (2 * short_draw(settings.*embargo) < short_draw(usual.*embargo))
      return refuse(key, "must be at least half as long as its default");
  }
  return std::nullopt;
}

}  // namespace

SettingReader reader_of(Delay& field) {
  return parsed(field, R"(a delay such as 4, "0.3..1" or "2+exp(3)..7")", delay);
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
