#pragma once

#include <google/protobuf/message.h>
#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

// Includes every field under its own name. Unlike Protobuf's JSON mapping, a 64-bit integer is a
// number, and an empty string or an unset message is null.
Json convert_to_json(const google::protobuf::Message& message);

template <typename Message>
Json convert_to_json(const google::protobuf::RepeatedPtrField<Message>& messages) {
  Json array = Json::array();
  for (const Message& message : messages) {
    array.push_back(convert_to_json(message));
  }
  return array;
}

void print_json(const Json& json);
// Prints {"error": {"code", "message"}}, unless print_json() has printed the command's result.
void print_json_error(const Error& error);

// "2027-01-07 02:00:00", in UTC.
std::string format_unix_time(int64_t unix_seconds);

// Aligns the columns to the left. An empty cell is shown as "-".
std::string format_table(const std::vector<TableRow>& rows);
void print_table(const std::vector<TableRow>& rows);

// Prints {"created": ["a", "b"]}, or "created 2 volumes", for the action "created".
void print_changed_names(bool is_json, const std::string& action,
                         const std::vector<std::string>& names, std::string_view noun);

}  // namespace steadydisk
