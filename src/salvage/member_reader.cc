#include "salvage/member_reader.h"

#include <utility>

namespace steadydisk {
namespace {

constexpr Duration kBatchTimeout = 5s;

}  // namespace

Result<std::vector<std::optional<ReadReply>>> MemberReader::read_ranges(
    GroupId group_id, Member member, ReadRequest::Kind kind, std::span<const BlockRange> ranges,
    SnapshotEpoch snapshot_epoch) {
  replies_.assign(ranges.size(), std::nullopt);
  pending_count_ = ranges.size();
  is_snapshot_ = snapshot_epoch != 0;
  failure_.clear();
  exchange_.open(member.node_id);
  for (size_t index = 0; index < ranges.size() && failure_.empty(); ++index) {
    const RequestHeader header{group_id, member.id, exchange_.make_request_id(index)};
    if (!exchange_.send(ReadRequest{.header = header,
                                    .kind = kind,
                                    .blocks = ranges[index],
                                    .snapshot_epoch = snapshot_epoch})) {
      failure_ = "its node is unreachable";
    }
  }
  if (failure_.empty() && pending_count_ > 0) {
    Timer timer(loop_);
    timer.start(kBatchTimeout, [this] { finish_batch("its node does not answer"); });
    loop_.run();
  }
  exchange_.close();
  if (!failure_.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot read member_id={} of group_id={} on node_id={}: {}", member.id,
                      group_id, member.node_id, failure_);
  }
  return std::move(replies_);
}

void MemberReader::handle_reply(uint16_t tag, Message&& message) {
  if (auto* reply = std::get_if<ReadReply>(&message)) {
    if (compute_block_checksums(reply->data) != reply->checksums) {
      finish_batch("its reply was damaged in transit");
      return;
    }
    replies_.at(tag) = std::move(*reply);
  } else if (const Rejection::Reason reason = std::get<Rejection>(message).reason;
             is_snapshot_ ? reason == Rejection::Reason::kBusy
                          : reason != Rejection::Reason::kCorrupt) {
    finish_batch(fmt::format("it refused with reason={}", static_cast<int>(reason)));
    return;
  }
  if (--pending_count_ == 0) {
    finish_batch("");
  }
}

void MemberReader::handle_suspicion(bool is_connection_lost) {
  if (is_connection_lost) {
    finish_batch("the connection to its node was lost");
  }
}

void MemberReader::finish_batch(std::string failure) {
  failure_ = std::move(failure);
  exchange_.close();
  loop_.stop();
}

}  // namespace steadydisk
