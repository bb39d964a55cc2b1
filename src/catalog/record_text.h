#pragma once

#include <google/protobuf/descriptor.h>

#include <string>
#include <string_view>

// Protobuf serializes a string field that is not UTF-8, but then refuses to parse the record.
namespace steadydisk {

// Reads each byte outside a valid UTF-8 sequence as Latin-1, as OpenSSL reads a T61String.
std::string convert_to_utf8(std::string_view text);

// Applies convert_to_utf8() to every string in `record`, an encoded message of `type`. It leaves
// any other damage.
std::string convert_record_to_utf8(const google::protobuf::Descriptor& type,
                                   const std::string& record);

}  // namespace steadydisk
