#include "gateway/group/remote_group.h"

#include "base/rare_path.h"

namespace steadydisk {

RemoteGroup::RemoteGroup(GroupClient& client, const std::vector<Member>& placement, LoopLink& link,
                         Callback<const RemoteCommit&> on_commit)
    : client_(client), placement_(placement), link_(link), on_commit_(std::move(on_commit)) {
  send_update();
}

uint64_t RemoteGroup::get_ticket_revision() const {
  const TicketTable::GroupTickets* tickets =
      client_.get_context().pool.get_tickets().find_tickets(client_.get_stream().get_group_id());
  return tickets != nullptr ? tickets->revision : 0;
}

void RemoteGroup::send_update() {
  CommitStream& stream = client_.get_stream();
  auto update = std::make_unique<GroupUpdate>(
      GroupUpdate{id_, stream.get_group_id(), placement_, stream.get_locator().get_membership()});
  if (const auto* held = client_.get_context().pool.get_tickets().find_tickets(update->group_id)) {
    for (const auto& [holder_id, ticket] : held->tickets) {
      update->tickets.push_back(ticket);
    }
  }
  membership_version_ = update->membership.get_version();
  ticket_revision_ = get_ticket_revision();
  link_.send_command(std::move(update));
}

void RemoteGroup::update_if_outdated() {
  if (client_.get_stream().get_locator().get_membership().get_version() != membership_version_ ||
      get_ticket_revision() != ticket_revision_) {
    send_update();
  }
}

void RemoteGroup::export_positions(RemoteOperation& operation) const {
  const CommitStream& stream = client_.get_stream();
  operation.remote_group_id = id_;
  operation.attachment = stream.get_attachment();
  operation.watermark = stream.get_watermark();
  operation.secured_position = stream.get_secured_position();
  operation.membership_version = membership_version_;
}

void RemoteGroup::import_positions(const RemoteOperation& operation) {
  CommitStream& stream = client_.get_stream();
  stream.raise_watermark(operation.watermark);
  stream.set_secured_position(std::max(stream.get_secured_position(), operation.secured_position));
}

void RemoteGroup::import_membership(const RemoteOperation& operation) {
  if (operation.newer_membership) {
    client_.get_stream().get_locator().adopt_membership(*operation.newer_membership);
  }
}

LoopLink::Read& RemoteGroup::start_read(BlockRange blocks, SnapshotEpoch snapshot_epoch,
                                        bool is_deferrable, ReadDestination destination) {
  update_if_outdated();
  LoopLink::Read& read = link_.create_read(blocks, std::move(destination));
  export_positions(read);
  read.snapshot_epoch = snapshot_epoch;
  read.is_deferrable = is_deferrable;
  link_.send_command(static_cast<RemoteRead*>(&read));
  return read;
}

// The control loop's own probes keep its health report and its contention signal current.
void RemoteGroup::import_result(const RemoteRead& read) {
  import_membership(read);
  if (!read.has_succeeded) {
    count_rare_path<"gateway.remote_read_returned">();
    return;
  }
  client_.get_context().pool.sample_node(read.trace.node_id);
  if (read.snapshot_epoch == 0) {
    import_positions(read);
    client_.raise_snapshot_clock(read.reply_snapshot_epoch);
  }
}

const RemoteCommit& RemoteGroup::start_commit(Mutation mutation, bool is_deferrable) {
  update_if_outdated();
  LoopLink::Commit& commit = link_.create_commit(std::exchange(mutation.data, {}));
  export_positions(commit);
  commit.mutation = std::move(mutation);
  commit.is_deferrable = is_deferrable;
  const PrimaryLocator& locator = client_.get_stream().get_locator();
  commit.term = locator.get_term();
  commit.primary = locator.get_likely_primary();
  link_.send_command(static_cast<RemoteCommit*>(&commit));
  return commit;
}

void RemoteGroup::import_result(const RemoteCommit& commit) {
  import_membership(commit);
  import_positions(commit);
  if (PrimaryLocator& locator = client_.get_stream().get_locator();
      commit.term > locator.get_term()) {
    locator.set_likely_primary(commit.term, commit.primary);
  }
  client_.get_context().pool.sample_node(commit.primary.node_id);
}

void RemoteGroup::record_missing_watermark() {
  CommitStream& stream = client_.get_stream();
  stream.record_missing_watermark(stream.get_locator().get_likely_primary().id);
}

}  // namespace steadydisk
