#pragma once

#include <memory>

#include "base/export_token.h"
#include "frontend/vhost_user/guest_memory.h"

namespace steadydisk::vhost_user {

// One device's part in deciding whether a migration has left its guest's memory stale, which any
// ring of any device can show. The devices share only locks on the guest's memory files. Those
// belong to the front end's file descriptions, so every gateway sees them until that process exits.
// See journal/vhost-user.md.
class MigrationCheck {
 public:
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

  Result<> record_result(bool is_stale);
  // False while a device is undecided. Fails if any has recorded stale memory.
  Result<bool> poll_results() const;

 private:
  MigrationCheck(std::shared_ptr<const GuestMemory> memory, ExportToken token);

  Result<> set_lock(int16_t type, int64_t offset) const;
  Result<bool> has_lock(int64_t offset, int64_t size_bytes) const;

  std::shared_ptr<const GuestMemory> memory_;
  int64_t device_offset_;
};

}  // namespace steadydisk::vhost_user
