#include "sim/cluster/message_format.h"

#include <fmt/format.h>

#include <array>

namespace steadydisk::sim {
namespace {

constexpr auto kMessageNames = std::to_array<std::string_view>(
    {"Hello",        "Ping",           "Pong",           "CommitRequest",    "CommitReply",
     "ReadRequest",  "ReadReply",      "Rejection",      "AppendRequest",    "InstallRequest",
     "AppendReply",  "PreVoteRequest", "PreVoteReply",   "VoteRequest",      "VoteReply",
     "FetchRequest", "FetchReply",     "SpaceNotice",    "ControlFrame",     "AccessTicket",
     "Echo",         "SpareAppend",    "HedgeRequest",   "HedgeReply",       "SealRequest",
     "SealReply",    "SpareOffer",     "RestartQuery",   "RestartReply",     "FillQuery",
     "FillReply",    "HeldIndexQuery", "HeldIndexReply", "LogPositionQuery", "LogPositionReply",
     "PartialEntry"});
static_assert(kMessageNames.size() == std::variant_size_v<Message>);

template <typename T>
std::string format_field(const T& value) {
  if constexpr (Scalar<T>) {
    return std::to_string(static_cast<uint64_t>(value));
  } else if constexpr (std::same_as<T, Buffer>) {
    return fmt::format("{}B", value.size());
  } else if constexpr (Record<T>) {
    const auto format_fields = [](const auto&... field) {
      return std::vector<std::string>{format_field(field)...};
    };
    std::vector<std::string> fields = std::apply(format_fields, value.get_fields());
    if constexpr (requires { value.get_added_fields(VersionTag<2>{}); }) {
      std::ranges::move(std::apply(format_fields, value.get_added_fields(VersionTag<2>{})),
                        std::back_inserter(fields));
    }
    return fmt::format("({})", fmt::join(fields, " "));
  } else if constexpr (Sequence<T>) {
    std::vector<std::string> elements;
    elements.reserve(value.size());
    for (const auto& element : value) {
      elements.push_back(format_field(element));
    }
    return fmt::format("[{}]", fmt::join(elements, " "));
  } else if constexpr (requires { value.has_value(); }) {
    return value ? format_field(*value) : "none";
  } else {
    return fmt::format("#{}{}", value.index(),
                       std::visit([](const auto& item) { return format_field(item); }, value));
  }
}

}  // namespace

std::string format_message(const Message& message) {
  return fmt::format("{} {}", kMessageNames[message.index()],
                     std::visit([](const auto& body) { return format_field(body); }, message));
}

}  // namespace steadydisk::sim
