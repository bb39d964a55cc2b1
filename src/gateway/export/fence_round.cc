#include "gateway/export/fence_round.h"

#include "base/check.h"
#include "base/rare_path.h"
#include "gateway/export/handover_record.h"

namespace steadydisk {
namespace {

// Bounds the replies in one iteration of the event loop, and the load on the nodes.
constexpr size_t kMaxPendingCount = kGroupsPerStep;
// A fence whose request names no attachment is unconditional. No fence has this one.
constexpr AttachmentEpoch kLowestCondition{0, 1};

}  // namespace

FenceRound::FenceRound(const GroupSet::Clients& clients, Options options, GroupClient::Owner& owner)
    : clients_(clients), options_(options), owner_(owner) {
  STEADYDISK_CHECK(options.group_count <= clients.size() && options.fence.session_id != 0 &&
                       options.fence.attachment.restart_count > 0,
                   "group_count={} client_count={}", options.group_count, clients.size());
  start_reads();
}

void FenceRound::start_reads() {
  while (next_read_index_ < options_.group_count && reading_indexes_.size() < kMaxPendingCount) {
    reading_indexes_.insert(next_read_index_);
    read_attachment(next_read_index_++, 0);
  }
  if (reading_indexes_.empty()) {
    store_handover_grant(options_.fence, options_.handover_grant);
    start_fences();
  }
}

void FenceRound::read_attachment(size_t index, Term previous_term) {
  clients_[index]->get_stream().submit(
      Barrier{}, [this, index, previous_term](const CommitReply& reply, const Result<>&) {
        const AttachmentEpoch found = reply.attachment.value_or(AttachmentEpoch{});
        AttachmentEpoch& planned = options_.fence.attachment;
        if (found.grant > planned.grant) {
          owner_.handle_newer_attachment(found);
          return;
        }
        options_.handover_grant = std::max(
            options_.handover_grant,
            reply.handover_grant ? *reply.handover_grant
                                 : decode_handover_grant(options_.volume_id, found, planned.grant));
        CommitStream& stream = clients_[index]->get_stream();
        const Term term = stream.get_watermark().term;
        // `found` may follow the barrier in the log, and be lost. A successor could then use a
        // restart count at or below it, and still meet the condition. A second barrier in one term
        // commits it.
        const bool is_committed = term == previous_term && found == stream.get_attachment();
        stream.set_attachment(std::max(found, kLowestCondition));
        if (found.grant == planned.grant && !is_committed) {
          read_attachment(index, term);
          return;
        }
        if (found >= planned) {
          count_rare_path<"gateway.restart_count_outdated">();
          planned.restart_count = found.restart_count + 1;
        }
        reading_indexes_.erase(index);
        start_reads();
      });
}

void FenceRound::start_fences() {
  while (next_fence_index_ < std::min(options_.group_count, committed_count_ + kMaxPendingCount)) {
    GroupClient& client = *clients_[next_fence_index_++];
    const AttachmentEpoch condition = client.get_stream().get_attachment();
    STEADYDISK_CHECK(kLowestCondition <= condition && condition < options_.fence.attachment,
                     "condition has grant={} restart_count={}", condition.grant,
                     condition.restart_count);
    client.commit_fence(options_.fence);
  }
}

bool FenceRound::record_commit() {
  STEADYDISK_CHECK(committed_count_ < next_fence_index_);
  ++committed_count_;
  start_fences();
  return committed_count_ == options_.group_count;
}

size_t FenceRound::get_awaited_index() const {
  const auto unfenced = std::ranges::find_if(clients_, [&](const auto& client) {
    return client->get_stream().get_attachment() != options_.fence.attachment;
  });
  return reading_indexes_.empty() ? unfenced - clients_.begin() : *reading_indexes_.begin();
}

}  // namespace steadydisk
