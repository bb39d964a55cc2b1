#include "catalog/record_text.h"

#include <google/protobuf/unknown_field_set.h>

namespace steadydisk {

std::string convert_to_utf8(std::string_view text) {
  std::string converted;
  while (true) {
    const size_t valid_size =
        google::protobuf::internal::UTF8SpnStructurallyValid({text.data(), text.size()});
    converted += text.substr(0, valid_size);
    if (valid_size == text.size()) {
      return converted;
    }
    const auto byte = static_cast<unsigned char>(text[valid_size]);
    converted += static_cast<char>(0xc0 | byte >> 6);
    converted += static_cast<char>(0x80 | (byte & 0x3f));
    text.remove_prefix(valid_size + 1);
  }
}

std::string convert_record_to_utf8(const google::protobuf::Descriptor& type,
                                   const std::string& record) {
  using google::protobuf::FieldDescriptor;
  using google::protobuf::UnknownField;
  google::protobuf::UnknownFieldSet fields;
  if (!fields.ParseFromString(record)) {
    return record;
  }
  for (int index = 0; index < fields.field_count(); ++index) {
    UnknownField& field = *fields.mutable_field(index);
    const FieldDescriptor* descriptor = type.FindFieldByNumber(field.number());
    if (descriptor == nullptr || field.type() != UnknownField::TYPE_LENGTH_DELIMITED) {
      continue;
    }
    std::string& value = *field.mutable_length_delimited();
    if (descriptor->type() == FieldDescriptor::TYPE_STRING) {
      value = convert_to_utf8(value);
    } else if (descriptor->type() == FieldDescriptor::TYPE_MESSAGE) {
      value = convert_record_to_utf8(*descriptor->message_type(), value);
    }
  }
  std::string converted;
  fields.SerializeToString(&converted);
  return converted;
}

}  // namespace steadydisk
