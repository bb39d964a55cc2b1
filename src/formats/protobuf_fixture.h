#pragma once

#include <google/protobuf/text_format.h>
#include <google/protobuf/unknown_field_set.h>

#include "api/steadydisk_v1.pb.h"
#include "base/check.h"
#include "catalog/catalog.pb.h"
#include "control/volume_access.pb.h"
#include "discovery/discovery.pb.h"
#include "formats/record_fixture.h"
#include "gateway/export/gateway_state.pb.h"
#include "reload/reload.pb.h"

namespace steadydisk {

// In Protobuf's text format. Each integer type has a value whose encoding is unique to it.
inline std::string make_example_value(const google::protobuf::FieldDescriptor& field) {
  using google::protobuf::FieldDescriptor;
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return "{}";
    case FieldDescriptor::CPPTYPE_STRING:
      return "'a'";
    case FieldDescriptor::CPPTYPE_UINT32:
      return "4294967295";
    case FieldDescriptor::CPPTYPE_UINT64:
      return "4294967296";
    case FieldDescriptor::CPPTYPE_INT64:
      return "-1";
    default:
      return "1";
  }
}

// One example for each field, in which no other field is set, and one for each enumerator.
inline void add_message_examples(const google::protobuf::Descriptor& type, Examples& examples) {
  for (int index = 0; index < type.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *type.field(index);
    const std::unique_ptr<google::protobuf::Message> message(
        google::protobuf::MessageFactory::generated_factory()->GetPrototype(&type)->New());
    const std::string value = make_example_value(field);
    google::protobuf::TextFormat::Parser parser;
    parser.AllowPartialMessage(true);  // A map's entry counts as partial without its message value.
    STEADYDISK_CHECK(parser.ParseFromString(field.name() + ": " + value, message.get()));
    examples[field.full_name()] = fmt::format(
        "{} {}{} {}", absl::BytesToHexString(message->SerializePartialAsString()),
        field.is_repeated() ? "repeated " : "",
        field.message_type() != nullptr ? field.message_type()->name() : field.type_name(), value);
  }
  for (int index = 0; index < type.enum_type_count(); ++index) {
    const google::protobuf::EnumDescriptor& enumeration = *type.enum_type(index);
    for (int value_index = 0; value_index < enumeration.value_count(); ++value_index) {
      const google::protobuf::EnumValueDescriptor& value = *enumeration.value(value_index);
      examples[value.full_name()] = fmt::format("{:02x}", value.number());
    }
  }
  for (int index = 0; index < type.nested_type_count(); ++index) {
    add_message_examples(*type.nested_type(index), examples);
  }
}

// The control messages, the catalog's records, a gateway's state file and the gRPC API.
inline Examples make_protobuf_examples() {
  Examples examples;
  for (const google::protobuf::Descriptor* type :
       {proto::AdminRequest::descriptor(), proto::Schedule::descriptor(),
        proto::ToManager::descriptor(), proto::VolumeAccess::descriptor(),
        proto::ClusterRecord::descriptor(), proto::GatewayState::descriptor(),
        proto::DiscoveryMessage::descriptor(), proto::Job::descriptor(),
        v1::Volume::descriptor()}) {
    for (int index = 0; index < type->file()->message_type_count(); ++index) {
      add_message_examples(*type->file()->message_type(index), examples);
    }
  }
  return examples;
}

inline Examples make_reload_examples() {
  Examples examples;
  const google::protobuf::FileDescriptor& file = *proto::reload::Message::descriptor()->file();
  for (int index = 0; index < file.message_type_count(); ++index) {
    add_message_examples(*file.message_type(index), examples);
  }
  return examples;
}

// True if the golden line with `name` and `value` describes a removed field whose number can never
// be reused: its message reserves the number, or has been removed too. The name of a removed
// enumerator must be reserved, by its enumeration together with its number, or else by the message.
inline bool is_reserved_example(const google::protobuf::DescriptorPool& pool,
                                const std::string& name, const std::string& value) {
  const size_t separator = name.rfind('.');
  const google::protobuf::Descriptor* type = pool.FindMessageTypeByName(name.substr(0, separator));
  if (type == nullptr) {
    return true;
  }
  if (const size_t hex_size = value.find(' '); hex_size != std::string::npos) {
    google::protobuf::UnknownFieldSet fields;
    return fields.ParseFromString(absl::HexStringToBytes(value.substr(0, hex_size))) &&
           !fields.empty() && type->IsReservedNumber(fields.field(0).number());
  }
  const std::string enumerator = name.substr(separator + 1);
  for (int index = 0; index < type->enum_type_count(); ++index) {
    if (type->enum_type(index)->IsReservedName(enumerator)) {
      return type->enum_type(index)->IsReservedNumber(std::stoi(value, nullptr, 16));
    }
  }
  return type->IsReservedName(enumerator);
}

}  // namespace steadydisk
