#include "frontend/nbd/request.h"

#include <fmt/format.h>

#include <string_view>

namespace steadydisk::nbd {
namespace {

struct CommandTraits {
  std::string_view name;
  uint16_t allowed_flags = 0;  // Besides FUA, which every command accepts.
  IoKind kind = IoKind::kQuery;
  Status out_of_range_status = Status::kInvalid;
};

std::optional<CommandTraits> find_command_traits(Command command, bool has_structured_replies) {
  switch (command) {
    case Command::kRead:
      return CommandTraits{
          .name = "read",
          .allowed_flags = has_structured_replies ? kCommandDontFragment : uint16_t{0},
          .kind = IoKind::kRead};
    case Command::kWrite:
      return CommandTraits{
          .name = "write", .kind = IoKind::kWrite, .out_of_range_status = Status::kNoSpace};
    case Command::kFlush:
      return CommandTraits{.name = "flush"};
    case Command::kTrim:
      return CommandTraits{.name = "trim", .kind = IoKind::kWriteZeroes};
    case Command::kWriteZeroes:
      return CommandTraits{.name = "write_zeroes",
                           .allowed_flags = kCommandNoHole | kCommandFastZero,
                           .kind = IoKind::kWriteZeroes,
                           .out_of_range_status = Status::kNoSpace};
    case Command::kBlockStatus:
      return CommandTraits{.name = "block_status", .allowed_flags = kCommandRequestOne};
    default:
      return std::nullopt;
  }
}

}  // namespace

Result<Request> decode_request(std::span<const std::byte> header) {
  PacketReader reader(header);
  if (const auto magic = reader.read_field<uint32_t>(); magic != kRequestMagic) {
    return make_error(ErrorCode::kInvalidArgument, "request magic={:#x}, expected {:#x}", magic,
                      kRequestMagic);
  }
  return Request{.flags = reader.read_field<uint16_t>(),
                 .command = reader.read_field<Command>(),
                 .cookie = reader.read_field<uint64_t>(),
                 .offset = reader.read_field<uint64_t>(),
                 .size = reader.read_field<uint32_t>()};
}

std::optional<Failure> validate_request(const Request& request, const Export& target) {
  const auto traits = find_command_traits(request.command, target.has_structured_replies);
  if (!traits) {
    return Failure{Status::kInvalid, fmt::format("command={} is not supported",
                                                 static_cast<uint16_t>(request.command))};
  }
  const auto make_failure = [&](Status status, std::string_view cause) {
    return Failure{status, fmt::format("{}: {} (export={} offset={} length={})", traits->name,
                                       cause, target.name, request.offset, request.size)};
  };

  if ((request.flags & ~(traits->allowed_flags | kCommandFua)) != 0) {
    return make_failure(Status::kInvalid, fmt::format("flags={:#x} are invalid", request.flags));
  }
  if (request.command == Command::kFlush) {
    if (request.offset != 0 || request.size != 0) {
      return make_failure(Status::kInvalid, "offset and length must be zero");
    }
    return std::nullopt;
  }
  if (request.command == Command::kBlockStatus && target.contexts.empty()) {
    return make_failure(Status::kInvalid, "no metadata context was negotiated");
  }
  // NBD cannot announce a resize, but Linux's driver can be told of one while it stays connected.
  const DeviceGeometry geometry{
      target.volume ? target.volume->get_size() : target.geometry.size_bytes,
      target.geometry.is_read_only};
  const std::optional<RequestViolation> violation =
      find_request_violation(geometry, traits->kind, request.offset, request.size);
  if (!violation) {
    return std::nullopt;
  }
  switch (violation->kind) {
    case RequestViolation::Kind::kReadOnly:
      return make_failure(Status::kNotPermitted, violation->cause);
    case RequestViolation::Kind::kOutOfRange:
      return make_failure(traits->out_of_range_status, violation->cause);
    default:
      return make_failure(Status::kInvalid, violation->cause);
  }
}

}  // namespace steadydisk::nbd
