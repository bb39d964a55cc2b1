#include "gateway/export/export_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/export_name.h"
#include "base/rare_path.h"
#include "control/alarms.h"
#include "control/ledger_migration.h"
#include "control/volume_availability.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

using State = Attachment::State;

// A restored catalog may lack the ledger, which its leader's first marks replace here. Only the
// present exports matter, since the rise to kExportTokenVersion has marked every other name.
void mark_exports_in_ledger(const PlainNameTable& plain_names, uint64_t cluster_id,
                            proto::GatewayInventory& inventory) {
  proto::ExportClients ledger;
  for (const proto::VolumeAssignment& volume : inventory.volumes()) {
    for (const NamedExport& target : list_assigned_exports(cluster_id, volume)) {
      if (!plain_names.check_plain_name(target) &&
          is_plain_name_allowed(inventory.export_marks(), target)) {
        proto::ExportClient& client = *ledger.add_clients();
        client.set_export_name(target.name);
        client.set_has_export_ended(true);
      }
    }
  }
  add_ledger_marks(ledger.clients(), *inventory.mutable_export_marks());
}

bool holds_assigned_grant(const Attachment& attachment) {
  const State state = attachment.get_state();
  return (state == State::kStandby || state == State::kFenced || state == State::kServing) &&
         attachment.get_grant().number == attachment.get_assigned_grant().number;
}

}  // namespace

void ExportTable::Entry::visit_sessions(absl::FunctionRef<void(VolumeSession&)> visit) const {
  if (session) {
    visit(*session);
  }
  for (const auto& [epoch, reference] : snapshot_sessions) {
    if (const std::shared_ptr<VolumeSession> snapshot_session = reference.lock()) {
      visit(*snapshot_session);
    }
  }
}

bool ExportTable::apply_update(const proto::AssignmentUpdate& update) {
  plain_names_.begin_update(update);
  for (const proto::GroupChange& change : update.group_changes()) {
    set_group(get_entry(change.volume_id()), change.is_origin(), change.index(), change.placement(),
              change.access_ticket());
  }
  std::set<uint64_t> removed_ids(update.removed_volume_ids().begin(),
                                 update.removed_volume_ids().end());
  if (update.is_full()) {
    for (const auto& [volume_id, entry] : entries_) {
      removed_ids.insert(volume_id);
    }
    for (const proto::VolumeAssignment& received : update.volumes()) {
      removed_ids.erase(received.volume_id());
    }
  }
  bool has_header_changed = false;
  for (const uint64_t volume_id : removed_ids) {
    if (auto node = entries_.extract(volume_id)) {
      node.mapped().assignment->header.Clear();
      update_sessions(volume_id, node.mapped());
      has_header_changed = true;
    }
    starting_volume_ids_.erase(volume_id);
    promoted_volume_ids_.erase(volume_id);
    keys_.remove_volume(volume_id);
  }
  for (const proto::VolumeAssignment& received : update.volumes()) {
    has_header_changed |= assign_volume(received);
  }
  has_header_changed |= plain_names_.finish_update(update);
  while (!context_.name_checks.empty() &&
         context_.name_checks.begin()->first <= update.name_check_id()) {
    context_.name_checks.extract(context_.name_checks.begin()).mapped()();
  }
  return has_header_changed;
}

void ExportTable::accept_key(const proto::KeyDelivery& delivery) {
  if (auto cipher = keys_.accept_delivery(delivery)) {
    const Entry& entry = entries_.at(delivery.volume_id());
    entry.assignment->cipher = std::move(cipher);
    entry.visit_sessions([](VolumeSession& session) { session.get_groups().update_clients(); });
    context_.on_change();
  }
}

void ExportTable::set_group(Entry& entry, bool is_origin, size_t index,
                            const proto::GroupPlacement& placement,
                            const std::string& access_ticket) {
  Assignment& assignment = *entry.assignment;
  if (is_origin && !assignment.origin_groups) {
    assignment.origin_groups.emplace(context_, is_origin);
  }
  PlacementList& list = is_origin ? *assignment.origin_groups : assignment.groups;
  if (list.set_group(index, placement, access_ticket)) {
    entry.visit_sessions(
        [&](VolumeSession& session) { session.get_groups().update_client(index); });
  }
}

bool ExportTable::assign_volume(const proto::VolumeAssignment& received) {
  Entry& entry = get_entry(received.volume_id());
  if (received.grant() != 0 && received.grant() < entry.get_header().grant()) {
    return false;  // From a former leader.
  }
  // The state file and a VolumeAccess list the groups in the assignment.
  auto ticket = received.access_tickets().begin();
  for (const bool is_origin : {false, true}) {
    size_t index = 0;
    for (const auto& placement : is_origin ? received.origin_groups() : received.groups()) {
      set_group(entry, is_origin, index++, placement,
                ticket == received.access_tickets().end() ? "" : *ticket++);
    }
  }
  if (!entry.assignment->set_header(received)) {
    entry.refused_grant = received.grant();
    return false;
  }
  entry.refused_grant.reset();
  entry.assignment->cipher = keys_.add_volume(received);
  update_sessions(received.volume_id(), entry);
  entry.is_released &= received.is_release_pending() && entry.session != nullptr;
  if (received.grant() != 0) {
    starting_volume_ids_.insert(received.volume_id());
    start_session(entry);
  } else {
    starting_volume_ids_.erase(received.volume_id());
  }
  context_.on_change();
  return encode_header(entry);
}

// A promotion is saved, so that a restart does not return to standby.
bool ExportTable::encode_header(Entry& entry) {
  proto::VolumeAssignment saved = entry.get_header();
  if (saved.is_standby() && entry.session && entry.session->get_attachment().has_claimed_grant()) {
    saved.set_is_standby(false);
    promoted_volume_ids_.insert(saved.volume_id());
  } else {
    promoted_volume_ids_.erase(saved.volume_id());
  }
  const auto encoded = std::make_shared<const std::string>(saved.SerializeAsString());
  const auto previous = std::exchange(entry.assignment->encoded_header, encoded);
  return !previous || *previous != *encoded;
}

// Gives the entry a session, unless it has one, and the clock of its consistency group.
void ExportTable::start_session(Entry& entry) {
  const proto::VolumeAssignment& assignment = entry.get_header();
  if (!entry.session) {
    const auto handle_change = [this, volume_id = assignment.volume_id()] {
      // A client can keep a dropped session alive, and its queries then still complete.
      if (const auto current = entries_.find(volume_id);
          current != entries_.end() && current->second.session) {
        starting_volume_ids_.insert(volume_id);
      }
      context_.on_change();
    };
    entry.session =
        std::make_shared<VolumeSession>(context_, entry.assignment, nullptr, handle_change);
    join_snapshot_clock(entry);
  } else if (entry.snapshot_clock_id != assignment.consistency_group_id()) {
    count_rare_path<"gateway.snapshot_clock_changed">();
    join_snapshot_clock(entry);
  }
  entry.session->raise_snapshot_clock(assignment.snapshot_epoch());
  publish_attachment(entry);
}

void ExportTable::publish_attachment(const Entry& entry) {
  const proto::VolumeAssignment& header = entry.get_header();
  const auto element = publishing_volume_ids_.insert(header.volume_id());
  const std::shared_ptr<void> reference(nullptr, lifetime_.bind([this, element](void*) {
    publishing_volume_ids_.erase(element);
    context_.on_change();
  }));
  on_attachment(header.volume_id(), NamedExport{header.name(), compute_token(entry)}, reference);
}

// Ends the sessions that the assignment no longer covers, and updates the others.
void ExportTable::update_sessions(uint64_t volume_id, Entry& entry) {
  const proto::VolumeAssignment& header = entry.get_header();
  plain_names_.update_exports(volume_id, header);
  const uint64_t known_grant = get_known_handover_grant(header);
  const bool has_token_changed = known_grant > entry.handover_grant;
  if (known_grant >= entry.handover_grant || header.grant() == 0) {
    entry.handover_grant = known_grant;
    found_handover_volume_ids_.erase(volume_id);
  }
  if (const auto displaced = displaced_grants_.find(volume_id);
      displaced != displaced_grants_.end() &&
      (header.grant() == 0 || displaced->second <= known_grant + 1)) {
    displaced_grants_.erase(displaced);
  }
  if (entry.session && !has_token_changed && entry.session->get_attachment().can_continue(header)) {
    entry.session->update_assignment();
  } else if (entry.session) {
    drop_session(volume_id, entry);
  }
  std::erase_if(entry.snapshot_sessions, [&](const auto& element) {
    const std::shared_ptr<VolumeSession> session = element.second.lock();
    if (session &&
        std::ranges::count(header.snapshots(), element.first, &proto::SnapshotExport::epoch) > 0) {
      session->update_assignment();
      return false;
    }
    if (session) {
      session->end_session({ErrorCode::kNotFound, "the snapshot was deleted or detached"});
    }
    return true;
  });
}

// The session's clients must not continue in a later one, also after a reconnection.
void ExportTable::drop_session(uint64_t volume_id, Entry& entry) {
  const std::shared_ptr<VolumeSession> session = std::exchange(entry.session, nullptr);
  session->end_session({ErrorCode::kFenced, "the volume was detached from this gateway"});
  on_attachment(volume_id, std::nullopt, nullptr);
  if (entry.get_header().grant() != 0) {
    displaced_grants_[volume_id] = entry.get_header().grant();
  }
}

bool ExportTable::adopt_found_handover(uint64_t volume_id, Entry& entry) {
  const State state = entry.session->get_attachment().get_state();
  const uint64_t found_grant = entry.session->get_handover_grant();
  // An import's assignment has no handover grant, and no token.
  if ((state == State::kFenced || state == State::kServing) && entry.handover_grant != 0 &&
      found_grant > entry.handover_grant) {
    entry.handover_grant = found_grant;
    found_handover_volume_ids_.insert(volume_id);
    return true;
  }
  return false;
}

void ExportTable::join_snapshot_clock(Entry& entry) {
  entry.snapshot_clock_id = entry.get_header().consistency_group_id();
  auto clock = std::make_shared<SnapshotEpoch>();
  for (const auto& [volume_id, other] : entries_) {
    if (&other != &entry && other.session && other.snapshot_clock_id == entry.snapshot_clock_id) {
      clock = other.session->snapshot_clock;
    }
  }
  entry.session->snapshot_clock.swap(clock);
  entry.session->raise_snapshot_clock(*clock);
}

ExportTable::Grants ExportTable::append_assignments(StateFile::Parts& state) const {
  Grants grants;
  for (const auto& [volume_id, entry] : entries_) {
    if (entry.has_header()) {
      entry.assignment->append_encoded(state);
    }
    if (entry.session) {
      grants.numbers.emplace_hint(grants.numbers.end(), volume_id, entry.get_header().grant());
      grants.volume_ids.emplace(entry.get_header().name(), volume_id);
    }
  }
  return grants;
}

proto::GatewayInventory ExportTable::collect_inventory(bool with_groups) const {
  proto::GatewayInventory inventory;
  if (context_.pool.get_runtime().versions.get_cluster_version() >= kExportTokenVersion) {
    *inventory.mutable_export_marks() = get_marks();
    inventory.set_is_from_manager(plain_names_.are_marks_from_manager());
  }
  for (const auto& [volume_id, entry] : entries_) {
    if (entry.has_header()) {
      proto::VolumeAssignment& volume = *inventory.add_volumes() = entry.get_header();
      if (with_groups) {
        entry.assignment->groups.copy_placements(
            get_layout(volume).get_group_count(volume.size_bytes()), *volume.mutable_groups());
      }
    }
  }
  if (with_groups && inventory.has_export_marks()) {
    mark_exports_in_ledger(plain_names_, context_.pool.get_cluster_id(), inventory);
  }
  return inventory;
}

bool ExportTable::promote_standbys(uint64_t consistency_group_id) {
  std::vector<Entry*> standbys;
  for (auto& [volume_id, entry] : entries_) {
    if (entry.session && entry.session->get_attachment().is_standby() &&
        entry.snapshot_clock_id == consistency_group_id) {
      standbys.push_back(&entry);
    }
  }
  if (std::ranges::any_of(standbys, &Entry::is_released)) {
    return false;
  }
  for (Entry* entry : standbys) {
    entry->session->promote_standby();
    encode_header(*entry);
    starting_volume_ids_.insert(entry->get_header().volume_id());
  }
  return true;
}

bool ExportTable::advance_attachments(uint64_t min_restart_count) {
  bool has_promoted = false;
  for (const uint64_t volume_id : starting_volume_ids_) {
    Entry& entry = entries_.at(volume_id);
    const Attachment& attachment = entry.session->get_attachment();
    // After a restart, only the groups show a writer between a client's grant and the present one.
    if (adopt_found_handover(volume_id, entry) || !attachment.can_continue(entry.get_header())) {
      // Another writer has intervened, so the old clients must not continue under the new grant.
      count_rare_path<"gateway.renewal_refused">();
      drop_session(volume_id, entry);
      start_session(entry);
    } else if (attachment.is_standby() &&
               (!entry.get_header().is_standby() || entry.session->needs_promotion())) {
      has_promoted |= promote_standbys(entry.snapshot_clock_id);
    }
  }
  // A volume's epochs are unknown until it has fenced its groups, so it blocks its consistency
  // group.
  absl::flat_hash_set<uint64_t> blocked_clock_ids;
  std::multimap<uint64_t, VolumeSession*> ended_sessions;  // By snapshot_clock_id.
  for (const uint64_t volume_id : starting_volume_ids_) {
    Entry& entry = entries_.at(volume_id);
    use_grant_if_ready(entry, min_restart_count);
    const Attachment& attachment = entry.session->get_attachment();
    if (attachment.has_ended()) {
      ended_sessions.emplace(entry.snapshot_clock_id, entry.session.get());
    } else if (!holds_assigned_grant(attachment) && attachment.get_state() != State::kFenced) {
      blocked_clock_ids.insert(entry.snapshot_clock_id);
    }
  }
  // A volume whose fence was refused may have left the consistency group, so its epochs must not
  // raise the clock. If they are above it, the update that removes the volume brings the right one.
  const auto has_ended_peer_ahead = [&](const Entry& entry) {
    const auto [begin, end] = ended_sessions.equal_range(entry.snapshot_clock_id);
    return std::any_of(begin, end, [&](const auto& peer) {
      const std::optional<SnapshotEpoch> epoch = peer.second->poll_highest_epoch();
      return !epoch || *epoch > *entry.session->snapshot_clock;
    });
  };
  std::erase_if(starting_volume_ids_, [&](uint64_t volume_id) {
    Entry& entry = entries_.at(volume_id);
    const Attachment& attachment = entry.session->get_attachment();
    if (attachment.get_state() == State::kFenced) {
      if (blocked_clock_ids.contains(entry.snapshot_clock_id) || has_ended_peer_ahead(entry)) {
        return false;
      }
      // An abort's grant follows its destination's.
      if (const uint64_t grant = entry.session->get_handover_grant();
          grant > get_known_handover_grant(entry.get_header())) {
        displaced_grants_[volume_id] = grant + 1;
      }
      entry.session->start_serving();
      use_grant_if_ready(entry, min_restart_count);
    }
    // The release of a peer can delay a promotion.
    return holds_assigned_grant(attachment) && !entry.session->needs_promotion();
  });
  return has_promoted;
}

void ExportTable::use_grant_if_ready(Entry& entry, uint64_t min_restart_count) {
  VolumeSession& session = *entry.session;
  const Attachment& attachment = session.get_attachment();
  const Attachment::Grant grant =
      attachment.is_renewal_due() ? attachment.get_assigned_grant() : attachment.get_grant();
  // After a restart, the clients would reconnect to an older grant in the state file, or to another
  // volume with this name, and fail.
  const proto::VolumeAssignment& header = entry.get_header();
  const auto saved = saved_grants_.numbers.find(header.volume_id());
  const auto namesake = saved_grants_.volume_ids.find(header.name());
  if (!entry.is_owned || !session.get_groups().has_all_clients() ||
      (saved != saved_grants_.numbers.end() && saved->second < grant.number) ||
      (namesake != saved_grants_.volume_ids.end() && namesake->second != header.volume_id())) {
    return;
  }
  if (attachment.get_state() == State::kPreparingStandby) {
    session.start_serving();
  } else if (attachment.get_state() == State::kPreparing || attachment.is_renewal_due()) {
    session.start_fence(min_restart_count);
  }
}

std::optional<bool> ExportTable::try_release(uint64_t volume_id, uint64_t grant) {
  const auto element = entries_.find(volume_id);
  if (element == entries_.end() || !element->second.session) {
    return true;
  }
  Entry& entry = element->second;
  const proto::VolumeAssignment& header = entry.get_header();
  // The request can overtake the update that renews the grant.
  if (header.grant() != grant && (header.first_grant() == 0 || header.first_grant() > grant)) {
    return true;
  }
  const Attachment& attachment = entry.session->get_attachment();
  if (!header.is_standby()) {
    entry.is_released = !has_dependent_client(entry);
  } else if (!attachment.is_standby()) {
    entry.is_released = !attachment.has_claimed_grant();
  } else if (const std::optional<bool> is_promoted = entry.session->poll_earlier_promotion()) {
    entry.is_released = !*is_promoted;
  } else {
    return std::nullopt;
  }
  return entry.is_released;
}

bool ExportTable::has_dependent_client(const Entry& entry) const {
  const proto::VolumeAssignment& header = entry.get_header();
  const GatewayContext::OpenSnapshots uses = list_open_snapshots();
  const bool has_volume_client =
      entry.session->has_lease() ||
      std::ranges::count(users_.get_awaited_users(), compute_token(entry),
                         &proto::ExportUser::token) > 0;
  return (has_volume_client && !entry.session->has_ended()) ||
         std::ranges::any_of(header.snapshots(), [&](const proto::SnapshotExport& snapshot) {
           return !snapshot.is_attached() && uses.contains({header.volume_id(), snapshot.epoch()});
         });
}

GatewayContext::OpenSnapshots ExportTable::list_open_snapshots() const {
  GatewayContext::OpenSnapshots snapshots = context_.open_snapshots;
  for (const proto::ExportUser& user : users_.get_awaited_users()) {
    if (user.snapshot_epoch() != 0) {
      snapshots.emplace(user.volume_id(), user.snapshot_epoch());
    }
  }
  return snapshots;
}

std::vector<std::string> ExportTable::list_names() const {
  std::vector<std::string> names;
  const auto add_name = [&](const NamedExport& target) {
    names.push_back(plain_names_.check_plain_name(target)
                        ? target.name
                        : append_export_token(target.name, target.token));
  };
  for (const auto& [volume_id, entry] : entries_) {
    if (entry.is_openable()) {
      add_name({entry.get_header().name(), compute_token(entry)});
    }
    for (const proto::SnapshotExport& snapshot : entry.get_header().snapshots()) {
      add_name(
          {entry.get_header().name() + "@" + snapshot.name(),
           compute_snapshot_token({context_.pool.get_cluster_id(), volume_id}, snapshot.epoch())});
    }
  }
  return names;
}

Result<std::unique_ptr<Volume>> ExportTable::open_session(std::shared_ptr<VolumeSession> session,
                                                          const std::string& name,
                                                          ExportToken token) {
  if (!is_plain_name(name) && !matches_export_token(name, token)) {
    return make_error(ErrorCode::kNotFound,
                      "cannot open {}: its token is not that of the present export, so its "
                      "attachment or snapshot has ended",
                      name);
  }
  return open_export_handle(std::move(session), {plain_names_, users_, token, is_plain_name(name)});
}

Result<std::unique_ptr<Volume>> ExportTable::open_volume(const std::string& name) {
  const ExportName parts = split_export_name(get_plain_name(name));
  for (auto& [volume_id, entry] : entries_) {
    if (entry.get_header().name() != parts.volume) {
      continue;
    }
    if (!parts.snapshot) {
      if (entry.is_openable()) {
        return open_session(entry.session, name, compute_token(entry));
      }
      continue;
    }
    const auto& snapshots = entry.get_header().snapshots();
    const auto snapshot =
        std::ranges::find(snapshots, *parts.snapshot, &proto::SnapshotExport::name);
    if (snapshot != snapshots.end() && (snapshot->is_attached() || !entry.is_released)) {
      std::shared_ptr<VolumeSession> session = entry.snapshot_sessions[snapshot->epoch()].lock();
      if (!session) {
        session = std::make_shared<VolumeSession>(context_, entry.assignment, &*snapshot, [] {});
        entry.snapshot_sessions[snapshot->epoch()] = session;
      }
      return open_session(
          std::move(session), name,
          compute_snapshot_token({context_.pool.get_cluster_id(), volume_id}, snapshot->epoch()));
    }
  }
  return make_error(ErrorCode::kNotFound, "{} is not attached to this gateway", name);
}

void ExportTable::describe_attachments(proto::GatewayHeartbeat& heartbeat) const {
  std::set<uint64_t> unready_ids(publishing_volume_ids_.begin(), publishing_volume_ids_.end());
  for (const uint64_t volume_id : starting_volume_ids_) {
    if (!holds_assigned_grant(entries_.at(volume_id).session->get_attachment())) {
      unready_ids.insert(volume_id);
    }
  }
  keys_.request_missing_keys(heartbeat);
  for (const uint64_t volume_id : heartbeat.missing_key_volume_ids()) {
    if (entries_.at(volume_id).session) {
      unready_ids.insert(volume_id);
    }
  }
  heartbeat.mutable_fencing_volume_ids()->Add(unready_ids.begin(), unready_ids.end());
  for (const uint64_t volume_id : promoted_volume_ids_) {
    proto::VolumeGrant& promotion = *heartbeat.add_promotions();
    promotion.set_volume_id(volume_id);
    promotion.set_grant(entries_.at(volume_id).get_header().grant());
  }
  for (const auto& [volume_id, grant] : displaced_grants_) {
    proto::VolumeGrant& displaced = *heartbeat.add_displaced_grants();
    displaced.set_volume_id(volume_id);
    displaced.set_grant(grant);
  }
  for (const uint64_t volume_id : found_handover_volume_ids_) {
    proto::VolumeGrant& handover = *heartbeat.add_found_handovers();
    handover.set_volume_id(volume_id);
    handover.set_grant(entries_.at(volume_id).handover_grant);
  }
  plain_names_.report_clean_marks(heartbeat);
  const GatewayContext::OpenSnapshots snapshots = list_open_snapshots();
  for (auto open = snapshots.begin(); open != snapshots.end();
       open = snapshots.upper_bound(*open)) {
    proto::OpenSnapshot& snapshot = *heartbeat.add_open_snapshots();
    snapshot.set_volume_id(open->first);
    snapshot.set_epoch(open->second);
  }
}

proto::GatewayHeartbeat ExportTable::detect_faults() {
  proto::GatewayHeartbeat report;
  for (const auto& [volume_id, entry] : entries_) {
    auto found = entry.session ? entry.session->detect_fault(report) : std::nullopt;
    if (std::string cause = keys_.describe_missing_key(volume_id); found && !cause.empty()) {
      found->cause = std::move(cause);
    }
    if (entry.refused_grant) {
      found = {unavailability::kExportMissing, "the assignment is invalid"};
    }
    if (found) {
      proto::VolumeFault& fault = *report.add_volume_faults();
      fault.set_volume_id(volume_id);
      fault.set_grant(entry.refused_grant.value_or(entry.get_header().grant()));
      fault.set_reason(found->reason);
      fault.set_cause(found->cause);
    }
    for (const auto& [epoch, reference] : entry.snapshot_sessions) {
      if (const std::shared_ptr<VolumeSession> session = reference.lock()) {
        session->add_stall_alarm(report);
      }
    }
  }
  keys_.add_alarms(report);
  return report;
}

IntervalSet ExportTable::list_awaited_group_ids(Instant threshold) const {
  IntervalSet group_ids;
  for (const auto& element : entries_) {
    const Assignment& assignment = *element.second.assignment;
    element.second.visit_sessions([&](const VolumeSession& session) {
      if (const auto wait = session.find_oldest_wait(/*includes_background=*/true);
          wait && wait->start_time <= threshold) {
        group_ids.insert(assignment.groups.get_id_range());
        if (assignment.origin_groups) {
          group_ids.insert(assignment.origin_groups->get_id_range());
        }
      }
    });
  }
  return group_ids;
}

void ExportTable::adopt_location(const GroupLocation& location) {
  for (const auto& [volume_id, entry] : entries_) {
    entry.visit_sessions([&](VolumeSession& session) {
      session.get_groups().adopt_membership(location.group_index, location.group_id,
                                            location.membership);
    });
  }
}

}  // namespace steadydisk
