#include "config/setting_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ostream.h>
#include <toml++/toml.h>

#include "config/units.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

template <typename Value, typename Parser>
Setting bind_parser(SettingType type, Value& variable, Parser parse_value) {
  return {.type = type, .assign_value = [&variable, parse_value](const std::string& text) {
            return parse_value(text).map([&](Value value) { variable = std::move(value); });
          }};
}

Result<std::string> parse_text(const std::string& text) {
  if (text.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the value is empty");
  }
  return text;
}

Result<std::vector<std::string>> parse_list(const std::string& text) {
  std::vector<std::string> items = absl::StrSplit(text, ',', absl::SkipWhitespace());
  if (items.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the list is empty");
  }
  for (std::string& item : items) {
    absl::StripAsciiWhitespace(&item);
  }
  return items;
}

Result<bool> parse_boolean(const std::string& text) {
  bool value = false;
  if (!absl::SimpleAtob(text, &value)) {
    return make_error(ErrorCode::kInvalidArgument, "expected true or false, found \"{}\"", text);
  }
  return value;
}

const char* describe_type(SettingType type) {
  switch (type) {
    case SettingType::kList:
      return "a string or an array of strings";
    case SettingType::kSize:
      return "an integer or a string such as \"2GiB\"";
    case SettingType::kDuration:
      return "a string such as \"30s\"";
    case SettingType::kBoolean:
      return "true or false";
    default:
      return "a string";
  }
}

// Spells a TOML value as on the command line.
Result<std::string> convert_to_text(const toml::node& node, SettingType type,
                                    const std::filesystem::path& base_directory) {
  if (node.is_string() && type != SettingType::kBoolean) {
    const std::string& text = node.as_string()->get();
    return type == SettingType::kPath && !text.empty() ? (base_directory / text).string() : text;
  }
  if (node.is_boolean() && type == SettingType::kBoolean) {
    return fmt::to_string(node.as_boolean()->get());
  }
  if (node.is_integer() && type == SettingType::kSize) {
    return fmt::to_string(node.as_integer()->get());
  }
  if (const toml::array* array = node.as_array();
      array != nullptr && type == SettingType::kList &&
      (array->empty() || array->is_homogeneous(toml::node_type::string))) {
    return absl::StrJoin(*array, ",", [](std::string* output, const toml::node& item) {
      output->append(item.as_string()->get());
    });
  }
  return make_error(ErrorCode::kInvalidArgument, "expected {}, found the {} {}",
                    describe_type(type), fmt::streamed(node.type()),
                    fmt::streamed(toml::node_view(node)));
}

}  // namespace

Setting SettingTable::bind_variable(std::string& variable) {
  return bind_parser(SettingType::kText, variable, parse_text);
}

Setting SettingTable::bind_variable(std::filesystem::path& variable) {
  return bind_parser(SettingType::kPath, variable, parse_text);
}

Setting SettingTable::bind_variable(std::vector<std::string>& variable) {
  return bind_parser(SettingType::kList, variable, parse_list);
}

Setting SettingTable::bind_variable(uint64_t& variable) {
  return bind_parser(SettingType::kSize, variable, parse_size);
}

Setting SettingTable::bind_variable(Duration& variable) {
  return bind_parser(SettingType::kDuration, variable, parse_duration);
}

Setting SettingTable::bind_variable(std::optional<Duration>& variable) {
  return bind_parser(SettingType::kDuration, variable, parse_optional_duration);
}

Setting SettingTable::bind_variable(bool& variable) {
  return bind_parser(SettingType::kBoolean, variable, parse_boolean);
}

Result<const Setting*> SettingTable::find_setting(const std::string& key) const {
  std::vector<std::string> known_keys;
  for (const Setting& setting : settings_) {
    if (setting.key == key) {
      return &setting;
    }
    known_keys.push_back(setting.key);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown key (the known keys are: {})",
                    absl::StrJoin(known_keys, ", "));
}

Result<> SettingTable::set_value(const std::string& key, const std::string& text) {
  return find_setting(key)
      .and_then([&](const Setting* setting) { return setting->assign_value(text); })
      .map([&] { assigned_keys_.insert(key); });
}

Result<> SettingTable::load_file(const std::filesystem::path& path) {
  const Result<std::string> contents = read_file(path);
  if (!contents) {
    return tl::unexpected(contents.error());
  }
  toml::table table;
  try {
    table = toml::parse(*contents);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: not valid UTF-8 TOML: {}", path.string(),
                      error.source().begin.line, error.description());
  }
  for (const auto& entry : table) {
    const std::string key(entry.first.str());
    const Result<> result =
        find_setting(key)
            .and_then([&](const Setting* setting) {
              return convert_to_text(entry.second, setting->type, path.parent_path());
            })
            .and_then([&](const std::string& text) { return set_value(key, text); });
    if (!result) {
      return make_error(result.error().code, "{}:{}: key \"{}\": {}", path.string(),
                        entry.first.source().begin.line, key, result.error().message);
    }
  }
  return {};
}

Result<> SettingTable::check_required_keys() const {
  for (const Setting& setting : settings_) {
    if (setting.presence == Presence::kRequired && !assigned_keys_.contains(setting.key)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "missing setting: pass {} or set \"{}\" in the configuration file",
                        get_flag_name(setting.key), setting.key);
    }
  }
  return {};
}

std::string get_flag_name(const std::string& key) {
  return "--" + absl::StrReplaceAll(key, {{"_", "-"}});
}

}  // namespace steadydisk
