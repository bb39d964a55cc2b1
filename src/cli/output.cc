#include "cli/output.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/status_code.h"
#include "base/check.h"

namespace steadydisk {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Standard output holds one JSON document.
bool has_printed_json = false;

// These only order requests. An id can also exceed the integers that JSON parsers keep exact.
bool is_internal_field(const FieldDescriptor& field) {
  static const std::set<std::string> names = {
      "steadydisk.proto.Schedule.run_first_id",
      "steadydisk.proto.Schedule.stamp",
      "steadydisk.proto.Schedule.unfinished_run_unix_seconds",
      "steadydisk.proto.SnapshotInfo.epoch",
      "steadydisk.proto.SnapshotInfo.id",
      "steadydisk.proto.VolumeInfo.attachment_id",
      "steadydisk.proto.VolumeInfo.id",
      "steadydisk.proto.VolumeInfo.revert_epoch",
      "steadydisk.proto.VolumeInfo.revert_snapshot_id"};
  return names.contains(field.full_name());
}

Json convert_singular_field(const Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT32:
      return reflection.GetUInt32(message, field);
    case FieldDescriptor::CPPTYPE_UINT64:
      return reflection.GetUInt64(message, field);
    case FieldDescriptor::CPPTYPE_INT32:
      return reflection.GetInt32(message, field);
    case FieldDescriptor::CPPTYPE_INT64:
      return reflection.GetInt64(message, field);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return reflection.GetFloat(message, field);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return reflection.GetDouble(message, field);
    case FieldDescriptor::CPPTYPE_BOOL:
      return reflection.GetBool(message, field);
    case FieldDescriptor::CPPTYPE_ENUM:
      return reflection.GetEnum(message, field)->name();
    case FieldDescriptor::CPPTYPE_STRING:
      return reflection.HasField(message, field) ? Json(reflection.GetString(message, field))
                                                 : Json();
    default:
      return reflection.HasField(message, field)
                 ? convert_to_json(reflection.GetMessage(message, field))
                 : Json();
  }
}

Json convert_repeated_field(const Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  Json array = Json::array();
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      array.push_back(reflection.GetRepeatedString(message, field, index));
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
      array.push_back(reflection.GetRepeatedUInt64(message, field, index));
    } else {
      STEADYDISK_CHECK(field->message_type() != nullptr, "field={}", field->full_name());
      array.push_back(convert_to_json(reflection.GetRepeatedMessage(message, field, index)));
    }
  }
  return array;
}

}  // namespace

Json convert_to_json(const Message& message) {
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  Json object = Json::object();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const FieldDescriptor* field = descriptor.field(index);
    if (is_internal_field(*field)) {
      continue;
    }
    object[field->name()] = field->is_repeated() ? convert_repeated_field(message, field)
                                                 : convert_singular_field(message, field);
  }
  return object;
}

void print_json_error(const Error& error) {
  if (!has_printed_json) {
    const std::string code = absl::StatusCodeToString(get_status_code(error.code));
    print_json({{"error", {{"code", code}, {"message", error.message}}}});
  }
}

std::string format_unix_time(int64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S", absl::FromUnixSeconds(unix_seconds),
                          absl::UTCTimeZone());
}

void print_json(const Json& json) {
  has_printed_json = true;
  fmt::print("{}\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
}

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = row[column].empty() ? "-" : row[column];
      text += column + 1 < row.size() ? fmt::format("{:{}}  ", cell, widths[column]) : cell + "\n";
    }
  }
  return text;
}

void print_table(const std::vector<TableRow>& rows) { fmt::print("{}", format_table(rows)); }

void print_changed_names(bool is_json, const std::string& action,
                         const std::vector<std::string>& names, std::string_view noun) {
  if (is_json) {
    print_json({{action, names}});
  } else if (names.size() == 1) {
    fmt::print("{} {} {}\n", action, noun, names.front());
  } else {
    fmt::print("{} {} {}s\n", action, names.size(), noun);
  }
}

}  // namespace steadydisk
