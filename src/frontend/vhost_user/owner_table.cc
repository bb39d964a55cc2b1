#include "frontend/vhost_user/owner_table.h"

#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <tuple>
#include <utility>

#include "base/export_token.h"
#include "posix/files.h"

namespace steadydisk::vhost_user {
namespace {

constexpr const char* kExtension = ".owner";
constexpr const char* kHandshakeExtension = ".handshake";

std::string make_file_name(const std::string& export_name, const char* extension = kExtension) {
  return export_name.substr(get_plain_name(export_name).size() + 1) + extension;
}

}  // namespace

// A reused id is harmless: its new process creates a device before it uses one.
bool is_same_process(const ClientAddress& first, const ClientAddress& second) {
  return first.process_inode != 0 && second.process_inode != 0
             ? first.process_inode == second.process_inode
             : first.process_id != 0 && first.process_id == second.process_id;
}

OwnerTable::OwnerTable(UringEventLoop& loop, std::filesystem::path directory)
    : loop_(loop), directory_(std::move(directory)) {
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error), end; file != end;
       file.increment(error)) {
    if (file->path().extension() == kExtension) {
      // The owner of an unreadable file matches no process.
      ClientAddress& owner = entries_[file->path().filename()].owner.emplace();
      std::istringstream(read_file(file->path()).value_or("")) >> owner.process_id >>
          owner.process_inode;
    } else if (file->path().extension() == kHandshakeExtension &&
               unlink(file->path().c_str()) == 0) {
      handshake_file_names_.insert(file->path().filename());
    }
  }
}

Result<std::shared_ptr<void>> OwnerTable::claim_attachment(const std::string& export_name,
                                                           const ClientAddress& process,
                                                           bool is_new_device) {
  if (process.process_id == 0 && process.process_inode == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a process outside the gateway's PID namespace needs Linux 6.9");
  }
  const std::string file_name = make_file_name(export_name);
  Entry& entry = entries_[file_name];
  if (entry.is_saving) {
    return nullptr;
  }
  std::shared_ptr<void> claim = entry.claim.lock();
  if (entry.owner && is_same_process(*entry.owner, process)) {
    if (!claim) {
      entry.claim = claim = std::make_shared<char>();
    }
    return claim;
  }
  if (entry.owner && (claim || !is_new_device)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an attachment serves one process, which is pid={} and not pid={}",
                      entry.owner->process_id, process.process_id);
  }
  if (is_suspended_) {
    return nullptr;
  }
  return std::exchange(entry.save_result, {}).map([&] {
    entry.is_saving = true;
    save_owner(file_name, process);
    return std::shared_ptr<void>();
  });
}

size_t OwnerTable::count_attachments(const ClientAddress& process) const {
  return std::ranges::count_if(entries_, [&](const auto& entry) {
    return entry.second.owner && is_same_process(*entry.second.owner, process);
  });
}

bool OwnerTable::is_saving() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.is_saving; });
}

void OwnerTable::save_owner(const std::string& file_name, const ClientAddress& process) {
  auto on_saved = lifetime_.bind([this, file_name, process](const Result<>& result) {
    const auto entry = entries_.find(file_name);
    if (entry == entries_.end()) {
      remove_file(file_name);
      return;
    }
    entry->second.is_saving = false;
    entry->second.save_result = result.map([&] { entry->second.owner = process; });
  });
  worker_.submit_job(
      [this, file_name, process, on_saved] {
        const std::string text = fmt::format("{} {}\n", process.process_id, process.process_inode);
        loop_.post(
            [callback = on_saved, result = replace_file(directory_ / file_name, text)]() mutable {
              callback(result);
            });
      },
      /*is_urgent=*/false);
}

void OwnerTable::remove_attachment(const std::string& export_name) {
  if (const std::string file_name = make_file_name(export_name); entries_.erase(file_name) > 0) {
    remove_file(file_name);
    take_handshake_evidence(export_name);
    update_handshake_file(make_file_name(export_name, kHandshakeExtension),
                          [](int& count) { count = 0; });
  }
}

bool OwnerTable::take_handshake_evidence(const std::string& export_name) {
  return handshake_file_names_.erase(make_file_name(export_name, kHandshakeExtension)) > 0;
}

void OwnerTable::record_handshake_evidence(const std::string& export_name) {
  update_handshake_file(make_file_name(export_name, kHandshakeExtension),
                        [](int& count) { ++count; });
}

void OwnerTable::release_handshake_evidence(const std::string& export_name) {
  const std::string file_name = make_file_name(export_name, kHandshakeExtension);
  handshake_file_names_.insert(file_name);
  update_handshake_file(file_name, [](int& count) { --count; });
}

// Jobs run in any order, so each applies the latest state. A missing file only makes the next
// process give more cautious advice.
void OwnerTable::update_handshake_file(const std::string& file_name,
                                       absl::FunctionRef<void(int&)> change_count) {
  {
    const std::scoped_lock lock(mutex_);
    int& count = recorded_counts_[file_name];
    change_count(count);
    if (count <= 0) {
      recorded_counts_.erase(file_name);
    }
  }
  worker_.submit_job(
      [this, file_name] {
        std::unique_lock lock(mutex_);
        const bool is_expected = recorded_counts_.contains(file_name);
        lock.unlock();
        if (const std::filesystem::path path = directory_ / file_name; is_expected) {
          std::ignore = replace_file(path, "");
        } else {
          unlink(path.c_str());
        }
      },
      /*is_urgent=*/false);
}

// The job is urgent, so that it precedes a later save.
void OwnerTable::remove_file(const std::string& file_name) {
  worker_.submit_job([path = directory_ / file_name] { unlink(path.c_str()); }, /*is_urgent=*/true);
}

}  // namespace steadydisk::vhost_user
