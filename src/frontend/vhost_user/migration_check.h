#pragma once

#include <memory>

#include "base/export_token.h"
#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/split_ring.h"

namespace steadydisk::vhost_user {

// At a migration's source, each device holds a lock in the file of the shared dirty log until its
// stop. The lock outlives a gateway, and ends with that log.
Result<> lock_dirty_log(const SharedMapping& dirty_log, ExportToken token);
// The result is kNotLast if another device has a lock.
Result<StopOrder> unlock_dirty_log(const SharedMapping& dirty_log, ExportToken token);

// One device's part in deciding whether a migration has left its guest's memory stale, which any
// ring of any device can show. The devices share only locks on the guest's memory files. Those
// belong to the front end's file descriptions, so every gateway sees them until that process exits.
// See journal/vhost-user.md.
class MigrationCheck {
 public:
  // What the rings of one device show.
  struct RingEvidence {
    bool is_stale = false;
    bool needs_last_device = false;  // The guest is undecided until a device has `is_last_device`.
    bool is_last_device = false;
  };

  // The guest is undecided until record_result() or the destruction.
  static Result<std::unique_ptr<MigrationCheck>> begin_check(
      std::shared_ptr<const GuestMemory> memory, ExportToken token);
  // A reload leaves the locks as they are: one process abandons the check, and the other resumes
  // it.
  static std::unique_ptr<MigrationCheck> resume_check(std::shared_ptr<const GuestMemory> memory,
                                                      ExportToken token);
  void abandon_check() { memory_ = std::make_shared<GuestMemory>(); }
  MigrationCheck(const MigrationCheck&) = delete;
  MigrationCheck& operator=(const MigrationCheck&) = delete;
  ~MigrationCheck();

  Result<> record_result(const RingEvidence& evidence);
  // False while the guest is undecided. Fails if any device has recorded stale memory.
  Result<bool> poll_results() const;

 private:
  MigrationCheck(std::shared_ptr<const GuestMemory> memory, ExportToken token);

  Result<> set_lock(int16_t type, int64_t offset) const;
  Result<bool> has_lock(int64_t offset, int64_t size_bytes) const;

  std::shared_ptr<const GuestMemory> memory_;
  int64_t device_offset_;
};

}  // namespace steadydisk::vhost_user
