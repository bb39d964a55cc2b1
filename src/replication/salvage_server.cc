#include "replication/salvage_server.h"

#include "replication/member/log_reader.h"
#include "replication/member/restart_record.h"
#include "replication/transfer/base_copier.h"

namespace steadydisk {
namespace {

std::optional<LogPosition> find_lost_position(const std::optional<RestartRecord>& restart) {
  if (!restart) {
    return std::nullopt;
  }
  // The mark is cleared once the manager's record has been compared with it.
  const bool may_be_rolled_back = may_have_lost_records(*restart) || restart->mark != StoreMark{};
  return may_be_rolled_back ? kUnknownPosition : restart->damaged_position;
}

// The blocks of a clone that certainly still have the contents of its origin.
IntervalSet list_origin_blocks(const MemberContext& context, BlockRange blocks) {
  if (!context.get_metadata().gaps.empty()) {
    return {};
  }
  IntervalSet uncopied = list_uncopied_blocks(context, blocks, context.log.get_applied_index());
  for (const Mutation& mutation :
       list_unapplied_mutations(context.log, blocks, context.log.get_last_index())) {
    uncopied.erase({mutation.blocks.first, mutation.blocks.get_end()});
  }
  return uncopied;
}

}  // namespace

void SalvageServer::handle_request(ChannelId channel, const ReadRequest& request) {
  ReadReply reply{.group_id = context_.group_id,
                  .member_id = context_.self.id,
                  .request_id = request.header.request_id,
                  .kind = request.kind,
                  .position = context_.log.get_last_position(),
                  .lost_position = find_lost_position(context_.get_metadata().restart)};
  if (request.kind == ReadRequest::Kind::kSalvageData) {
    send_data(channel, request.blocks, std::move(reply));
    return;
  }
  reply.allocated_blocks =
      request.kind == ReadRequest::Kind::kSalvageGaps
          ? list_uncertain_log_blocks(context_, request.blocks, context_.get_metadata().gaps)
          : list_allocated_log_blocks(context_, request.blocks);
  if (request.kind == ReadRequest::Kind::kSalvageGaps) {
    reply.uncopied_blocks = list_origin_blocks(context_, request.blocks);
  }
  context_.node.transport.send_reply(channel, std::move(reply));
}

void SalvageServer::send_data(ChannelId channel, BlockRange blocks, ReadReply reply) {
  read_log_blocks(context_, blocks, lifetime_,
                  [this, channel, reply = std::move(reply)](std::optional<Buffer> data) mutable {
                    if (!data) {
                      context_.reject_request(channel, reply.request_id,
                                              Rejection::Reason::kCorrupt);
                      return;
                    }
                    reply.data = std::move(*data);
                    reply.checksums = compute_block_checksums(reply.data);
                    context_.node.transport.send_reply(channel, std::move(reply));
                  });
}

}  // namespace steadydisk
