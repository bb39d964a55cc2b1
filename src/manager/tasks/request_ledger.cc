#include "manager/tasks/request_ledger.h"

#include <absl/strings/ascii.h>

#include "base/checksum.h"
#include "base/utf8.h"
#include "manager/registry/cluster_version.h"
#include "manager/tasks/request_order.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxKeyLength = 128;
// The answer to a request for hundreds of volumes is not recorded. Repeating it runs it again.
constexpr size_t kMaxRecordedReplyBytes = 32 << 10;
constexpr size_t kMaxWaiterCount = 256;

uint64_t hash_parameters(proto::AdminRequest request) {
  request.clear_request_id();
  request.clear_issue_clock();
  request.clear_caller();
  const std::string bytes = request.SerializeAsString();
  return compute_hash(std::as_bytes(std::span(bytes)));
}

proto::RequestRecord make_record(const PeerIdentity& caller, const proto::AdminRequest& request) {
  proto::RequestRecord record;
  record.set_caller(fmt::format("{}:{}", get_role_name(caller.role), caller.name));
  record.set_retry_key(request.retry_key());
  record.set_parameter_hash(hash_parameters(request));
  return record;
}

// The first attempt found its subjects, or it would have recorded kNotFound as its answer.
void tolerate_finished_deletion(proto::AdminRequest& request) {
  if (request.has_delete_volumes()) {
    request.mutable_delete_volumes()->set_if_exists(true);
  } else if (request.has_delete_snapshots()) {
    request.mutable_delete_snapshots()->set_if_exists(true);
  } else if (request.has_change_tenant()) {
    request.mutable_change_tenant()->set_if_exists(true);
  } else if (request.has_fence_gateway()) {
    request.mutable_fence_gateway()->set_if_exists(true);
  }
}

size_t get_large_reply_bytes(const proto::AdminReply& reply) {
  const size_t size_bytes = reply.ByteSizeLong();
  return !reply.has_failure() && size_bytes > RequestLedger::kMaxSmallReplyBytes ? size_bytes : 0;
}

// A client reads nothing else of a reply that has a failure.
proto::AdminReply make_failure_reply(const proto::Failure& failure) {
  proto::AdminReply reply;
  *reply.mutable_failure() = failure;
  if (failure.message().size() > RequestLedger::kMaxSmallReplyBytes) {
    reply.mutable_failure()->set_message(
        truncate_utf8(failure.message(), RequestLedger::kMaxSmallReplyBytes - 3) + "...");
  }
  return reply;
}

}  // namespace

void RequestLedger::load_records(std::vector<proto::RequestRecord> records) {
  std::ranges::sort(records, {}, &proto::RequestRecord::sequence);
  for (proto::RequestRecord& record : records) {
    Entry& entry = insert_record(std::move(record));
    // Releases before 0.2.1 recorded the whole message.
    if (entry.record.reply().failure().message().size() > kMaxSmallReplyBytes) {
      record_reply(entry, entry.record.reply());
    }
  }
}

Result<> RequestLedger::handle_request(ConnectionId id, const PeerIdentity& caller,
                                       proto::AdminRequest request, Runner run_request) {
  const std::string& key = request.retry_key();
  if (key.size() > kMaxKeyLength || !std::ranges::all_of(key, absl::ascii_isprint)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid request id {:?}: it has up to {} printable ASCII characters", key,
                      kMaxKeyLength);
  }
  if (Result<> allowed = require_cluster_version(context_, 2, "a request id"); !allowed) {
    return allowed;
  }
  proto::RequestRecord record = make_record(caller, request);
  const Waiter waiter{id, request.request_id()};

  const auto found = entries_.find(make_key(record));
  Entry* entry = found != entries_.end() ? &found->second : nullptr;
  if (entry == nullptr) {
    erase_old_records(record.caller());
    record.set_sequence(entries_by_sequence_.empty() ? 1
                                                     : entries_by_sequence_.rbegin()->first + 1);
    record.set_created_unix_seconds(context_.get_unix_seconds());
    record.set_request_id(context_.runtime.get_random("request_ledger").draw_bits() | 1);
    if (request.has_issue_clock()) {
      *record.mutable_issue_clock() = request.issue_clock();
    }
    context_.state.get_writer().put_record(record);
    entry = &insert_record(std::move(record));
  } else if (entry->record.parameter_hash() != record.parameter_hash()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "request id '{}' was used for a request with other parameters", key);
  } else if (entry->record.has_reply()) {
    // A client that has lost the reply may pass a newer revision too. But after such a change, the
    // recorded success would claim a state that its caller knows to have ended.
    if (has_seen_undoing_change(context_.state, request, entry->record.request_id(),
                                entry->record.reply())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the request with id '{}' has succeeded, and another has undone it before "
                        "expected_revision={}; use a new id to make the change again",
                        key, request.issue_clock().next_id());
    }
    send_reply(waiter, entry->record.reply());
    return {};
  } else if (entry->waiters.size() == kMaxWaiterCount) {
    return make_error(ErrorCode::kUnavailable, "the request with id '{}' is still running", key);
  } else {
    tolerate_finished_deletion(request);
  }

  entry->waiters.push_back(waiter);
  if (entry->waiters.size() == 1 && entry->record.is_creation_undone()) {
    finish_request(
        *entry,
        make_failure_reply(make_failure(
            {ErrorCode::kFailedPrecondition,
             fmt::format(
                 "another request has deleted or replaced what the request with id '{}' created",
                 key)})));
  } else if (entry->waiters.size() == 1) {
    request.set_request_id(entry->record.request_id());
    if (entry->record.has_issue_clock()) {
      *request.mutable_issue_clock() = entry->record.issue_clock();
    }
    run_request(request,
                [this, entry](const proto::AdminReply& reply) { finish_request(*entry, reply); });
  }
  return {};
}

const proto::RequestRecord* RequestLedger::find_record(const PeerIdentity& caller,
                                                       const proto::AdminRequest& request) const {
  const proto::RequestRecord expected = make_record(caller, request);
  const auto found = entries_.find(make_key(expected));
  return found != entries_.end() &&
                 found->second.record.parameter_hash() == expected.parameter_hash()
             ? &found->second.record
             : nullptr;
}

bool RequestLedger::is_answered(const PeerIdentity& caller,
                                const proto::AdminRequest& request) const {
  const proto::RequestRecord* record = find_record(caller, request);
  return record != nullptr && record->has_reply();
}

bool RequestLedger::is_repeated_creation(const PeerIdentity& caller,
                                         const proto::AdminRequest& request) const {
  const proto::RequestRecord* record = find_record(caller, request);
  return record != nullptr && request.has_create_volumes() &&
         (record->has_reply() ||
          std::ranges::all_of(request.create_volumes().names(), [&](const std::string& name) {
            const VolumeState* volume = context_.state.find_volume(name);
            return volume != nullptr && volume->record.create_request_id() == record->request_id();
          }));
}

void RequestLedger::record_undone_creation(uint64_t create_request_id) {
  const auto found = unanswered_entries_.find(create_request_id);
  if (found != unanswered_entries_.end() && !found->second->record.is_creation_undone()) {
    found->second->record.set_is_creation_undone(true);
    context_.state.get_writer().put_record(found->second->record);
  }
}

RequestLedger::Entry& RequestLedger::insert_record(proto::RequestRecord record) {
  Entry& entry = entries_[make_key(record)];
  entries_by_sequence_[record.sequence()] = &entry;
  entries_by_caller_[record.caller()].push_back(&entry);
  large_reply_bytes_[record.caller()] += get_large_reply_bytes(record.reply());
  if (!record.has_reply()) {
    unanswered_entries_[record.request_id()] = &entry;
  }
  entry.record = std::move(record);
  return entry;
}

void RequestLedger::finish_request(Entry& entry, proto::AdminReply reply) {
  reply.clear_unchanged_name_indexes();  // The API does not return them, so they take no space.
  if (static_cast<ErrorCode>(reply.failure().code()) != ErrorCode::kUnavailable) {
    record_reply(entry, reply);
  }
  for (const Waiter waiter : std::exchange(entry.waiters, {})) {
    send_reply(waiter, reply);
  }
}

void RequestLedger::record_reply(Entry& entry, const proto::AdminReply& reply) {
  const size_t size_bytes = get_large_reply_bytes(reply);
  size_t& total_bytes = large_reply_bytes_[entry.record.caller()];
  if (size_bytes > kMaxRecordedReplyBytes ||
      (size_bytes > 0 && total_bytes + size_bytes > kMaxLargeReplyBytesPerCaller)) {
    return;
  }
  total_bytes += size_bytes;
  *entry.record.mutable_reply() = reply.has_failure() ? make_failure_reply(reply.failure()) : reply;
  unanswered_entries_.erase(entry.record.request_id());
  context_.state.get_writer().put_record(entry.record);
}

void RequestLedger::send_reply(Waiter waiter, const proto::AdminReply& reply) const {
  proto::FromManager message;
  *message.mutable_admin_reply() = reply;
  message.mutable_admin_reply()->set_request_id(waiter.request_id);
  context_.send_when_durable(waiter.connection_id, std::move(message));
}

// It precedes each insertion, so erasing two expired records makes their number fall.
void RequestLedger::erase_old_records(const std::string& caller) {
  for (int count = 0; count < 2 && !entries_by_sequence_.empty(); ++count) {
    const proto::RequestRecord& oldest = entries_by_sequence_.begin()->second->record;
    if (entries_by_caller_[caller].size() >= kMaxRecordsPerCaller) {
      erase_oldest_record(caller);
    } else if (context_.get_unix_seconds() - oldest.created_unix_seconds() > kRetention / 1s) {
      erase_oldest_record(oldest.caller());
    }
  }
}

void RequestLedger::erase_oldest_record(const std::string& caller) {
  std::deque<Entry*>& entries = entries_by_caller_.at(caller);
  const Entry& entry = *entries.front();
  if (entry.waiters.empty()) {
    context_.state.get_writer().erase_record(entry.record);
    entries.pop_front();
    large_reply_bytes_[caller] -= get_large_reply_bytes(entry.record.reply());
    unanswered_entries_.erase(entry.record.request_id());
    entries_by_sequence_.erase(entry.record.sequence());
    entries_.erase(make_key(entry.record));
  }
}

}  // namespace steadydisk
