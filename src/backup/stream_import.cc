#include "backup/stream_import.h"

#include "backup/base_comparison.h"
#include "backup/change_walk.h"
#include "backup/request_window.h"
#include "backup/stream_cipher.h"
#include "base/tenant_name.h"

namespace steadydisk::backup {
namespace {

using Action = proto::ChangeImport::Action;

Result<> visit_records(StreamReader& reader, RecordVisitor visitor) {
  while (true) {
    const Result<std::optional<StreamRecord>> record = reader.read_record();
    if (!record || !*record) {
      return record.map([](const auto&) {});
    }
    if (Result<> result = visitor(**record); !result) {
      return result;
    }
  }
}

// Another command has ended the import, taken it over or deleted its volume.
bool is_superseded(const Error& error) {
  return error.code == ErrorCode::kFenced || error.code == ErrorCode::kNotFound;
}

// The client's side of one grant of an import. Grants repeat in other volumes, so each request
// also has the volume's id.
class ImportSession {
 public:
  ImportSession(const Environment& environment, const ImportTarget& target)
      : client_(environment),
        is_job_(environment.job_attempt_id != 0),
        volume_name_(target.volume),
        consistency_group_(target.consistency_group),
        discards_changes_(target.discards_changes),
        data_bytes_(target.data_bytes),
        count_range_bytes_(target.count_range_bytes),
        newest_snapshot_(target.newest_snapshot) {}

  Result<uint64_t> import_records(RecordSource source, const StreamHeader& header) {
    if (Result<> begun = begin_import(header); !begun) {
      return tl::unexpected(begun.error());
    }
    const bool is_resumed = state_.is_started();
    const Result<> has_keys = cipher_.load_keys(client_, header).map_error([&](Error error) {
      if (is_job_ && error.code == ErrorCode::kPermissionDenied) {
        error = {ErrorCode::kFailedPrecondition,
                 fmt::format("volume '{}' and its backup have different keys, which a worker "
                             "cannot convert; delete the volume, and create it from the backup",
                             volume_name_)};
      }
      return error;
    });
    if (is_resumed && !has_keys) {
      return make_unfinished_error(has_keys.error());
    }
    if (!is_resumed) {
      if (Result<> unmodified = has_keys.and_then(
              [&] { return discards_changes_ ? Result<>() : check_unmodified(); });
          !unmodified) {
        // A volume that was created without a mark stays: its data is another writer's.
        const Error cause = client_.explain_error(unmodified.error());
        return make_refusal_error(
            cause, is_superseded(cause) ? Result<>() : cancel_import(state_.has_created_volume()));
      }
    }
    // Release 0.2.0 can have recorded the progress of an earlier volume's import, and have let that
    // one write here. Without a checked offset, the import therefore starts again from the base.
    const uint64_t resumed_offset =
        state_.checked_offset() == state_.applied_offset() ? state_.applied_offset() : 0;
    const Result<> started = count_added_bytes(is_resumed).and_then([&](uint64_t added_bytes) {
      return start_writes(resumed_offset, added_bytes);
    });
    if (!started && started.error().code == ErrorCode::kNoSpace && !is_resumed &&
        !discards_changes_) {
      return make_refusal_error(started.error(), cancel_import(state_.has_created_volume()));
    }
    const Result<> result = started
                                .and_then([&] {
                                  return (is_resumed || discards_changes_) && resumed_offset == 0
                                             ? restore_base(client_, get_pair())
                                             : Result<>();
                                })
                                .and_then([&] { return apply_records(source); })
                                .and_then([&] { return create_snapshot(); });
    if (result) {
      return resumed_offset;
    }
    if (is_stream_invalid_ && !is_resumed) {
      return make_refusal_error(result.error(),
                                undo_import(is_volume_created_ || state_.has_created_volume()));
    }
    return make_unfinished_error(client_.explain_error(result.error()));
  }

  // The new grant also makes the manager refuse a delayed renewal, whose offset would claim blocks
  // that have been undone.
  Result<> undo_import(bool deletes_volume) {
    client_.stop_renewals();
    return take_grant(make_request(proto::ChangeImport::TAKE_OVER))
        .and_then([&] {
          return !state_.is_started()
                     ? Result<>()
                     : start_writes(0).and_then([&] { return restore_base(client_, get_pair()); });
        })
        .and_then([&] { return cancel_import(deletes_volume || state_.abort_deletes_volume()); });
  }

  // The query covers every group, so it returns only once they have fenced the import's client.
  Result<> abandon_import() {
    return take_grant(make_request(proto::ChangeImport::TAKE_OVER))
        .and_then([&] {
          return visit_changes(client_, *volume_, state_.base_snapshot(), {0, volume_->get_size()},
                               [](Interval, bool) { return Result<>(); });
        })
        .and_then([&] { return cancel_import(/*deletes_volume=*/false); });
  }

 private:
  proto::AdminRequest make_request(Action action) const {
    proto::AdminRequest request;
    request.set_subject_id(client_.get_volume_id());
    proto::ChangeImport& change = *request.mutable_change_import();
    change.set_action(action);
    change.set_volume(volume_name_);
    change.set_grant(state_.grant());
    change.set_applied_offset(state_.applied_offset());
    return request;
  }

  Result<> send_request(proto::AdminRequest request) {
    return client_.send_request(std::move(request)).map([](const proto::AdminReply&) {});
  }

  Result<> begin_import(const StreamHeader& header) {
    proto::AdminRequest request = make_request(proto::ChangeImport::BEGIN);
    proto::ChangeImport& change = *request.mutable_change_import();
    change.set_snapshot(header.snapshot);
    change.set_identity(header.identity);
    change.set_created_unix_seconds(static_cast<int64_t>(header.created_unix_seconds));
    change.set_cut_identity(header.cut_identity);
    change.set_base_snapshot(header.base_snapshot);
    change.set_base_identity(header.base_identity);
    change.set_size_bytes(header.size_bytes);
    Result<> result = take_grant(request);
    if (result || result.error().code != ErrorCode::kNotFound || !header.is_full()) {
      return result;
    }
    proto::AdminRequest creation;
    creation.mutable_create_volumes()->add_names(volume_name_);
    *creation.mutable_create_volumes()->mutable_first_import() = change;
    creation.mutable_create_volumes()->mutable_first_import()->set_deletes_volume(is_job_);
    creation.mutable_create_volumes()->set_consistency_group(consistency_group_);
    creation.mutable_create_volumes()->set_size_bytes(header.size_bytes);
    creation.mutable_create_volumes()->set_stripe_size_bytes(header.layout.stripe_size_bytes);
    // Tenants share no key. A worker never gets a plaintext key, so it cannot encrypt.
    if (is_job_ ||
        (header.layout.is_encrypted() && get_tenant(header.volume) == get_tenant(volume_name_))) {
      *creation.mutable_create_volumes()->mutable_adopted_key() = get_stream_key(header);
    } else if (Result<> usable = check_stream_key(client_, header); !usable) {
      return usable;
    }
    Result<proto::AdminReply> created = client_.send_request(creation);
    if (!created && created.error().code == ErrorCode::kFailedPrecondition &&
        header.layout == VolumeLayout{kSmallStripeSize}) {
      // The cluster may be below kSmallStripeVersion.
      creation.mutable_create_volumes()->clear_stripe_size_bytes();
      created = client_.send_request(creation);
    }
    // The request of an earlier attempt may have created it meanwhile.
    if (!created) {
      return created.error().code == ErrorCode::kAlreadyExists ? take_grant(request)
                                                               : tl::unexpected(created.error());
    }
    is_volume_created_ = true;
    for (const proto::VolumeInfo& volume : created->volumes()) {
      request.set_subject_id(volume.id());
    }
    result = take_grant(request);
    if (result || result.error().code == ErrorCode::kUnavailable) {
      return result ? result : make_unfinished_error(result.error());
    }
    // Without a grant, this ends only an import that no client has begun.
    change.set_action(proto::ChangeImport::CANCEL);
    change.set_grant(state_.grant());
    change.set_deletes_volume(true);
    return make_refusal_error(result.error(), send_request(request));
  }

  Result<> take_grant(const proto::AdminRequest& request) {
    return client_.request_access(request)
        .and_then([&](const proto::AdminReply& reply) {
          state_ = reply.import_state();
          client_.start_renewals([this] {
            return make_request(is_applying_ ? proto::ChangeImport::RECORD_PROGRESS
                                             : proto::ChangeImport::REFRESH);
          });
          return client_.open_export(volume_name_);
        })
        .and_then([&](std::unique_ptr<Volume> volume) {
          volume_ = std::move(volume);
          return state_.base_snapshot().empty()
                     ? std::unique_ptr<Volume>()
                     : client_.open_export(volume_name_ + "@" + state_.base_snapshot());
        })
        .map([&](std::unique_ptr<Volume> base) { base_ = std::move(base); });
  }

  VolumeAndBase get_pair() const { return {*volume_, state_.base_snapshot(), base_.get()}; }

  Result<> check_unmodified() {
    return find_difference(client_, get_pair()).and_then([&](std::optional<uint64_t> offset) {
      if (!offset) {
        return Result<>();
      }
      return Result<>(
          base_ ? make_error(ErrorCode::kFailedPrecondition,
                             "volume '{0}' has been modified since the base '{0}@{1}', first at "
                             "offset={2}; revert it to the base",
                             volume_name_, state_.base_snapshot(), *offset)
                : make_error(ErrorCode::kFailedPrecondition,
                             "a full stream needs a new or empty volume, but '{}' has data at "
                             "offset={}",
                             volume_name_, *offset));
    });
  }

  // The import writes its records, and the base's version of each other block that has diverged. It
  // frees the changes since the base only if no later snapshot holds them. A resumed import has
  // been admitted, and its own writes are among those changes.
  Result<uint64_t> count_added_bytes(bool is_resumed) {
    if (data_bytes_ == 0 && !count_range_bytes_) {
      return 0;
    }
    uint64_t added_bytes = data_bytes_;
    const auto add_range = [&](Interval bytes, bool has_base_data) {
      return !has_base_data ? Result<>() : count_range_bytes_(bytes).map([&](uint64_t size_bytes) {
        added_bytes += bytes.end - bytes.begin - std::min(size_bytes, bytes.end - bytes.begin);
      });
    };
    const auto subtract_range = [&](Interval bytes, bool is_data) {
      added_bytes -= is_data ? std::min(added_bytes, bytes.end - bytes.begin) : 0;
      return Result<>();
    };
    return (count_range_bytes_ ? visit_candidates(client_, get_pair(), add_range) : Result<>())
        .and_then([&] {
          return !is_resumed && newest_snapshot_ != state_.base_snapshot()
                     ? Result<>()
                     : visit_changes(client_, *volume_, state_.base_snapshot(),
                                     {0, volume_->get_size()}, subtract_range);
        })
        .map([&] { return added_bytes; });
  }

  Result<> start_writes(uint64_t applied_offset, uint64_t added_bytes = 0) {
    state_.set_applied_offset(applied_offset);
    proto::AdminRequest request = make_request(proto::ChangeImport::START_WRITES);
    request.mutable_change_import()->set_data_bytes(added_bytes);
    return send_request(std::move(request));
  }

  Result<> apply_records(RecordSource source) {
    is_applying_ = true;
    RequestWindow window(client_);
    const uint64_t resumed_offset = state_.applied_offset();
    Result<> write_result;
    Result<> read_result = source([&](const StreamRecord& record) {
      if (record.bytes.end > resumed_offset) {
        const Result<StreamRecord> stored = cipher_.convert_record(record);
        if (!stored) {
          return Result<>(tl::unexpected(stored.error()));
        }
        write_result = window.write_record(*volume_, *stored);
        state_.set_applied_offset(std::max(resumed_offset, window.get_retired_offset()));
      }
      client_.report_progress("importing", record.bytes.end, volume_->get_size());
      return write_result;
    });
    is_applying_ = false;
    // No write may still be in flight when the caller looks for the blocks to undo.
    return write_result.and_then([&] { return window.finish_requests(); }).and_then([&] {
      is_stream_invalid_ = !read_result && read_result.error().code != ErrorCode::kUnavailable;
      return read_result;
    });
  }

  Result<> create_snapshot() {
    client_.stop_renewals();
    proto::AdminRequest request;
    request.set_subject_id(client_.get_volume_id());
    proto::SnapshotSelection& selection = *request.mutable_create_snapshots();
    proto::SnapshotName& name = *selection.add_names();
    name.set_volume(volume_name_);
    name.set_snapshot(state_.snapshot());
    selection.set_import_grant(state_.grant());
    return send_request(request);
  }

  // A separate deletion could arrive after another writer has used the volume.
  Result<> cancel_import(bool deletes_volume) {
    client_.stop_renewals();
    proto::AdminRequest request = make_request(proto::ChangeImport::CANCEL);
    request.mutable_change_import()->set_deletes_volume(deletes_volume);
    return send_request(request);
  }

  tl::unexpected<Error> make_refusal_error(const Error& cause, const Result<>& cleanup) const {
    if (cleanup || is_superseded(cleanup.error())) {
      return tl::unexpected(cause);
    }
    return make_unfinished_error({cause.code, fmt::format("{}; cleaning up failed: {}",
                                                          cause.message, cleanup.error().message)});
  }

  tl::unexpected<Error> make_unfinished_error(const Error& cause) const {
    // A standby repeats its import by itself, and refuses `abort-import`.
    if (is_superseded(cause) || discards_changes_) {
      return tl::unexpected(cause);
    }
    return make_error(cause.code,
                      "{}. The import is unfinished: run it again to resume, or run `steadydisk "
                      "snapshot abort-import {}`",
                      cause.message, volume_name_);
  }

  DirectClient client_;
  bool is_job_;
  StreamCipher cipher_;
  std::string volume_name_;
  std::string consistency_group_;
  bool discards_changes_;
  uint64_t data_bytes_;
  std::function<Result<uint64_t>(Interval)> count_range_bytes_;
  std::string newest_snapshot_;
  proto::ImportState state_;
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<Volume> base_;
  bool is_volume_created_ = false;
  bool is_applying_ = false;
  bool is_stream_invalid_ = false;
};

}  // namespace

Result<StreamSummary> verify_stream(std::FILE* file,
                                    const Environment::ProgressHandler& on_progress) {
  StreamReader reader(file);
  return reader.read_header().and_then([&](const StreamHeader& header) {
    return visit_records(reader,
                         [&](const StreamRecord& record) {
                           on_progress("verifying", record.bytes.end, header.size_bytes);
                           return Result<>();
                         })
        .map([&] {
          return StreamSummary{header, reader.get_position()};
        });
  });
}

Result<StreamSummary> import_stream(const Environment& environment, std::FILE* file,
                                    const std::string& volume) {
  if (const off_t start = ftello(file); start >= 0) {
    if (const Result<StreamSummary> verified = verify_stream(file, environment.on_progress);
        !verified) {
      return tl::unexpected(verified.error());
    }
    fseeko(file, start, SEEK_SET);
  }
  StreamReader reader(file);
  return reader.read_header().and_then([&](const StreamHeader& header) {
    const auto source = [&](RecordVisitor visitor) { return visit_records(reader, visitor); };
    return import_records(environment, header, source, {volume}).map([&](uint64_t resumed_offset) {
      return StreamSummary{header, reader.get_position(), resumed_offset};
    });
  });
}

Result<uint64_t> import_records(const Environment& environment, const StreamHeader& header,
                                RecordSource source, const ImportTarget& target) {
  return ImportSession(environment, target).import_records(source, header);
}

Result<> abort_import(const Environment& environment, const std::string& volume) {
  return ImportSession(environment, {volume})
      .undo_import(/*deletes_volume=*/false)
      .map_error([](Error error) {
        if (error.code == ErrorCode::kNoSpace) {
          error.message +=
              ". Free some space, or use --no-undo to keep the partly imported contents";
        }
        return error;
      });
}

Result<> abandon_import(const Environment& environment, const std::string& volume) {
  return ImportSession(environment, {volume}).abandon_import();
}

}  // namespace steadydisk::backup
