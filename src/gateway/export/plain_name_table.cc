#include "gateway/export/plain_name_table.h"

#include <algorithm>
#include <utility>

#include "reload/reload.pb.h"

namespace steadydisk {

void PlainNameTable::Usage::report_sole_use() const {
  if (const auto on_change = on_sole_use_change.lock()) {
    (*on_change)(connection_count == 1 && !is_unclean && !is_inherited);
  }
}

// The state file's update has no revision.
void PlainNameTable::begin_update(const proto::AssignmentUpdate& update) {
  are_new_exports_inherited_ = update.is_full() || update.revision() == 0;
}

void PlainNameTable::update_exports(uint64_t volume_id, const proto::VolumeAssignment& header) {
  std::vector<ExportToken> previous_tokens;
  if (auto node = tokens_.extract(volume_id)) {
    previous_tokens = std::move(node.mapped());
  }
  for (const ExportToken token : previous_tokens) {
    usages_.at(token)->has_export_ended = true;
  }
  for (const NamedExport& assigned : list_assigned_exports(cluster_id_, header)) {
    tokens_[volume_id].push_back(assigned.token);
    UsagePointer& usage = usages_[assigned.token];
    if (!usage) {
      usage = std::make_shared<Usage>(Usage{.is_inherited = are_new_exports_inherited_});
    }
    usage->has_export_ended = false;
  }
  std::ranges::copy_if(previous_tokens, std::back_inserter(ended_tokens_),
                       [this](ExportToken token) { return usages_.at(token)->has_export_ended; });
}

bool PlainNameTable::finish_update(const proto::AssignmentUpdate& update) {
  const uint64_t previous_sequence = marks_.sequence();
  if (update.has_export_marks()) {
    marks_ = update.export_marks();
    are_marks_from_manager_ = update.revision() != 0;
    auto previous_usages = std::exchange(marked_usages_, {});
    for (const proto::ExportMark& mark : marks_.marks()) {
      // An older mark with a present token is that of a snapshot's earlier attachment.
      if (mark.id() > previous_sequence) {
        bind_mark(mark);
      } else {
        marked_usages_.insert(previous_usages.extract(mark.id()));
      }
    }
  }
  for (const ExportToken token : std::exchange(ended_tokens_, {})) {
    if (const auto usage = usages_.find(token);
        usage != usages_.end() && usage->second->has_export_ended) {
      usages_.erase(usage);
    }
  }
  return marks_.sequence() != previous_sequence;
}

void PlainNameTable::bind_mark(const proto::ExportMark& mark) {
  std::vector<UsagePointer> usages;
  for (const ExportToken token : mark.tokens()) {
    const auto usage = usages_.find(token);
    if (usage == usages_.end() || usage->second->is_unclean || usage->second->is_inherited) {
      return;
    }
    usages.push_back(usage->second);
  }
  marked_usages_[mark.id()] = std::move(usages);
}

Result<> PlainNameTable::check_plain_name(const NamedExport& target) const {
  // A token that only the groups show belongs to an export whose predecessor has no mark yet.
  if (usages_.contains(target.token) && is_plain_name_allowed(marks_, target) &&
      is_plain_name_allowed(ledger_marks_, target)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "a client of an earlier export named {} may still run; use {} instead, or end "
                    "that client and repeat `volume attach` with --forget-clients",
                    target.name, append_export_token(target.name, target.token));
}

PlainNameTable::UsagePointer PlainNameTable::add_connection(ExportToken token) {
  const auto usage = usages_.find(token);
  if (usage == usages_.end()) {
    return nullptr;
  }
  ++usage->second->connection_count;
  usage->second->report_sole_use();
  return usage->second;
}

void PlainNameTable::remove_connection(Usage& usage, bool is_clean) {
  --usage.connection_count;
  usage.is_unclean |= !is_clean;
  usage.report_sole_use();
}

std::shared_ptr<void> PlainNameTable::subscribe_to_sole_use(ExportToken token,
                                                            uint64_t previous_stamp,
                                                            Callback<uint64_t> on_change) {
  const auto entry = usages_.find(token);
  if (entry == usages_.end()) {
    return nullptr;
  }
  Usage& usage = *entry->second;
  const auto subscription = std::make_shared<Callback<bool>>(
      [stamp = process_stamp_, on_change = std::move(on_change)](bool is_sole_client) mutable {
        on_change(is_sole_client ? stamp : 0);
      });
  usage.on_sole_use_change = subscription;
  usage.is_inherited &= previous_stamp == 0 || previous_stamp != previous_process_stamp_;
  usage.report_sole_use();
  return subscription;
}

Callback<> PlainNameTable::defer_removal(std::vector<UsagePointer> usages,
                                         std::function<void()> on_removed) {
  const std::shared_ptr<bool> is_clean(
      new bool(false),
      [usages = std::move(usages), on_removed = std::move(on_removed)](const bool* value) {
        for (const UsagePointer& usage : usages) {
          remove_connection(*usage, *value);
        }
        delete value;
        on_removed();
      });
  return [is_clean] { *is_clean = true; };
}

void PlainNameTable::report_clean_marks(proto::GatewayHeartbeat& heartbeat) const {
  for (const auto& [id, usages] : marked_usages_) {
    if (std::ranges::all_of(usages, [](const UsagePointer& usage) {
          return usage->has_export_ended && !usage->has_possible_client();
        })) {
      heartbeat.add_clean_mark_ids(id);
    }
  }
}

void PlainNameTable::export_clean_names(reload::Finish& finish) const {
  const auto has_moved = [this](ExportToken token) { return exported_tokens_.contains(token); };
  finish.set_are_marks_from_manager(are_marks_from_manager_);
  for (const auto& [token, usage] : usages_) {
    if (!usage->has_possible_client()) {
      has_moved(token) ? finish.add_moved_tokens(token) : finish.add_clean_tokens(token);
    }
  }
  for (const proto::ExportMark& mark : marks_.marks()) {
    if (const auto usages = marked_usages_.find(mark.id());
        usages != marked_usages_.end() &&
        std::ranges::none_of(usages->second, &Usage::has_possible_client)) {
      std::ranges::any_of(mark.tokens(), has_moved) ? finish.add_moved_mark_ids(mark.id())
                                                    : finish.add_clean_mark_ids(mark.id());
    }
  }
}

void PlainNameTable::import_clean_names(const reload::Finish& finish) {
  are_marks_from_manager_ = finish.are_marks_from_manager();
  for (const auto* tokens : {&finish.clean_tokens(), &finish.moved_tokens()}) {
    for (const ExportToken token : *tokens) {
      if (const auto usage = usages_.find(token); usage != usages_.end()) {
        usage->second->is_inherited = false;
        usage->second->report_sole_use();
      }
    }
  }
  for (const proto::ExportMark& mark : marks_.marks()) {
    if (std::ranges::count(finish.clean_mark_ids(), mark.id()) == 0 &&
        std::ranges::count(finish.moved_mark_ids(), mark.id()) == 0) {
      continue;
    }
    // An export that has ended can get no further client.
    std::vector<UsagePointer>& usages = marked_usages_[mark.id()];
    for (const ExportToken token : mark.tokens()) {
      if (const auto usage = usages_.find(token); usage != usages_.end()) {
        usages.push_back(usage->second);
      } else if (imported_usages_.contains(token)) {
        usages.push_back(imported_usages_.at(token));
      }
    }
  }
  imported_usages_.clear();
}

std::vector<PlainNameTable::UsagePointer> PlainNameTable::import_ended_uses(
    const std::vector<ExportToken>& tokens) {
  std::vector<UsagePointer> usages;
  for (const ExportToken token : tokens) {
    UsagePointer& usage = usages_.contains(token) ? usages_.at(token) : imported_usages_[token];
    if (!usage) {
      usage = std::make_shared<Usage>(Usage{.has_export_ended = true});
    }
    ++usage->connection_count;
    usage->report_sole_use();
    usages.push_back(usage);
  }
  return usages;
}

void PlainNameTable::mark_all_unclean() {
  for (const auto& [token, usage] : usages_) {
    usage->is_unclean = true;
    usage->report_sole_use();
  }
  marked_usages_.clear();
  exported_tokens_.clear();
}

}  // namespace steadydisk
