#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace steadydisk {

enum class SettingType : uint8_t { kText, kPath, kList, kSize, kDuration, kBoolean };
enum class Presence : uint8_t { kOptional, kRequired };

struct Setting {
  std::string key;  // The TOML key. The flag is the key with hyphens.
  std::string description;
  SettingType type;
  Presence presence;
  std::function<Result<>(const std::string&)> assign_value;
};

// Binds keys to variables, so that a flag and a TOML key share one parser. The type of a variable
// selects the syntax: a uint64_t is a size, and an optional duration is cleared by "0s". The
// variables must outlive the table.
class SettingTable {
 public:
  template <typename Value>
  void add_setting(std::string key, Value& variable, std::string description,
                   Presence presence = Presence::kOptional) {
    Setting setting = bind_variable(variable);
    setting.key = std::move(key);
    setting.description = std::move(description);
    setting.presence = presence;
    settings_.push_back(std::move(setting));
  }
  const std::vector<Setting>& get_settings() const { return settings_; }

  // Assigns `text`, spelled as on the command line. A list is separated by commas.
  Result<> set_value(const std::string& key, const std::string& text);
  // Assigns every key of a TOML file. Relative paths are relative to the file's directory.
  Result<> load_file(const std::filesystem::path& path);
  // Fails if a required key has no value.
  Result<> check_required_keys() const;

 private:
  static Setting bind_variable(std::string& variable);
  static Setting bind_variable(std::filesystem::path& variable);
  static Setting bind_variable(std::vector<std::string>& variable);
  static Setting bind_variable(uint64_t& variable);
  static Setting bind_variable(Duration& variable);
  static Setting bind_variable(std::optional<Duration>& variable);
  static Setting bind_variable(bool& variable);

  Result<const Setting*> find_setting(const std::string& key) const;

  std::vector<Setting> settings_;
  std::set<std::string> assigned_keys_;
};

// "data_directory" becomes "--data-directory".
std::string get_flag_name(const std::string& key);

}  // namespace steadydisk
