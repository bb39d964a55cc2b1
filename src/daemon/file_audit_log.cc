#include "daemon/file_audit_log.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <google/protobuf/util/json_util.h>
#include <nlohmann/json.hpp>
#include <sys/stat.h>

#include "daemon/audit_reserve.h"
#include "posix/descriptor.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxQueuedRecordCount = 16384;

std::string format_record(std::chrono::system_clock::time_point time, const AuditRecord& record) {
  constexpr std::array kEventNames = {"requested", "succeeded", "failed", "denied"};
  nlohmann::ordered_json line = {
      {"audit_version", 1},
      {"time",
       absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone())},
      {"event", kEventNames[static_cast<size_t>(record.event)]},
      {"action", record.action},
      {"role", record.peer ? get_role_name(record.peer->role) : "local"}};
  if (record.peer) {
    line["name"] = record.peer->name;
    line["serial_number"] = record.peer->serial_number;
  }
  if (record.request.request_id() != 0) {
    line["request_id"] = fmt::format("{:016x}", record.request.request_id());
  }
  if (record.event == AuditRecord::Event::kRequested) {
    google::protobuf::util::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    std::string text;
    std::ignore = google::protobuf::util::MessageToJsonString(record.request, &text, options);
    auto request = nlohmann::ordered_json::parse(text, nullptr, /*allow_exceptions=*/false);
    line["parameters"] = request.is_object() ? request[record.action] : nullptr;
  }
  if (!record.export_name.empty()) {
    line["parameters"] = {{"export", record.export_name},
                          {"process_id", record.client.process_id},
                          {"host", record.client.host}};
  }
  if (!record.error.empty()) {
    line["error"] = record.error;
  }
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

// A full disk or a crash can leave half a line, which must not spoil the next record.
bool ends_inside_line(const FileDescriptor& file) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  char last_character = '\n';
  return size > 0 && pread(file.get(), &last_character, 1, size - 1) == 1 && last_character != '\n';
}

// Blocks.
Result<> append_text(const std::filesystem::path& path, std::string text) {
  if (path.empty()) {
    return write_bytes(FileDescriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)), "standard error",
                       std::as_bytes(std::span(text)));
  }
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_valid()) {
    return make_system_error(errno, "open the audit log", path.string());
  }
  // The check at the start writes nothing, so that it passes on a full file system.
  if (!text.empty() && ends_inside_line(file)) {
    text.insert(0, "\n");
  }
  return write_bytes(file, path, std::as_bytes(std::span(text))).and_then([&]() -> Result<> {
    if (fsync(file.get()) != 0) {
      return make_system_error(errno, "sync the audit log", path.string());
    }
    return {};
  });
}

}  // namespace

Result<std::unique_ptr<FileAuditLog>> FileAuditLog::open_log(UringEventLoop& loop,
                                                             const std::filesystem::path& path) {
  return append_text(path, "").map(
      [&] { return std::unique_ptr<FileAuditLog>(new FileAuditLog(loop, path)); });
}

FileAuditLog::FileAuditLog(UringEventLoop& loop, std::filesystem::path path)
    : loop_(loop),
      path_(std::move(path)),
      thread_([this](const std::stop_token& stop_token) { write_batches(stop_token); }) {}

void FileAuditLog::append_record(AuditRecord record, Callback<Result<>> on_done) {
  const std::scoped_lock lock(mutex_);
  if (queue_.size() >= kMaxQueuedRecordCount) {
    std::vector<Entry> entries;
    entries.push_back({.on_done = std::move(on_done)});
    complete_entries(
        std::move(entries),
        make_error(ErrorCode::kUnavailable, "{} audit records await the disk", queue_.size()));
    return;
  }
  queue_.push_back({loop_.get_wall_time(), std::move(record), std::move(on_done)});
  condition_.notify_one();
}

void FileAuditLog::write_batches(const std::stop_token& stop_token) {
  AuditReserve reserve;
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !queue_.empty(); })) {
    std::vector<Entry> entries = std::exchange(queue_, {});
    lock.unlock();
    // After an error, as for standard error, every field is the maximum.
    std::error_code ignored_error;
    reserve.set_available_bytes(
        std::filesystem::space(path_.has_parent_path() ? path_.parent_path() : path_, ignored_error)
            .available);
    std::string text;
    std::vector<Entry> admitted_entries;
    std::vector<Entry> refused_entries;
    for (Entry& entry : entries) {
      const std::string line = format_record(entry.time, entry.record);
      const bool is_admitted = reserve.admit_record(entry.record, line.size());
      text += is_admitted ? line : "";
      (is_admitted ? admitted_entries : refused_entries).push_back(std::move(entry));
    }
    if (!refused_entries.empty()) {
      complete_entries(std::move(refused_entries),
                       make_error(ErrorCode::kNoSpace,
                                  "the audit log's file system is nearly full, and the caller has "
                                  "used its share of the rest"));
    }
    complete_entries(std::move(admitted_entries), append_text(path_, std::move(text)));
    lock.lock();
  }
}

void FileAuditLog::complete_entries(std::vector<Entry> entries, const Result<>& result) {
  loop_.post(lifetime_.bind([this, entries = std::move(entries), result]() mutable {
    if (!result) {
      warning_.log_warning(loop_.get_time(), "lost audit records: " + result.error().message);
    }
    for (Entry& entry : entries) {
      entry.on_done(result);
    }
  }));
}

}  // namespace steadydisk
