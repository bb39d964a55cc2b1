#pragma once

#include <google/protobuf/message_lite.h>

#include "base/result.h"
#include "control/control.pb.h"
#include "control/software_version.h"
#include "wire/message.h"

namespace steadydisk {

inline ControlFrame make_control_frame(const google::protobuf::MessageLite& message) {
  Buffer bytes = Buffer::allocate(message.ByteSizeLong());
  if (!bytes.empty()) {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  }
  return {std::move(bytes)};
}

inline ControlFrame make_keep_alive_frame(const VersionState& versions = VersionState()) {
  proto::FromManager message;
  *message.mutable_software() = describe_software(versions);
  message.mutable_keep_alive();
  return make_control_frame(message);
}

// Fails unless `message` is a ControlFrame that holds a valid `Protobuf`.
template <typename Protobuf>
Result<Protobuf> parse_control_frame(const Message& message) {
  Protobuf parsed;
  const auto* frame = std::get_if<ControlFrame>(&message);
  if (frame == nullptr ||
      !parsed.ParseFromArray(frame->bytes.data(), static_cast<int>(frame->bytes.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "message of type={} is not a valid {}",
                      message.index(), parsed.GetTypeName());
  }
  return parsed;
}

}  // namespace steadydisk
