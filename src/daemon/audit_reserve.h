#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "access/audit_log.h"

namespace steadydisk {

// Keeps the last free space of the audit log's file system from any one credential that is not an
// administrator's, because no change can run without its record.
class AuditReserve {
 public:
  static constexpr uint64_t kReserveBytes = uint64_t{256} << 20;
  static constexpr uint64_t kBytesPerCredential = uint64_t{1} << 20;

  // Call before each batch of records.
  void set_available_bytes(uint64_t available_bytes) {
    available_bytes_ = available_bytes;
    if (available_bytes > kReserveBytes + kBytesPerCredential) {
      used_bytes_.clear();
    }
  }

  // Returns false if the record must not be written.
  bool admit_record(const AuditRecord& record, uint64_t size_bytes) {
    if (record.peer && record.peer->role != PeerRole::kAdmin &&
        available_bytes_ < kReserveBytes + size_bytes) {
      uint64_t& used_bytes = used_bytes_[record.peer->format_identity()];
      if (used_bytes + size_bytes > kBytesPerCredential) {
        return false;
      }
      used_bytes += size_bytes;
    }
    available_bytes_ -= std::min(available_bytes_, size_bytes);
    return true;
  }

 private:
  uint64_t available_bytes_ = 0;
  std::map<std::string, uint64_t> used_bytes_;  // Of the reserve, by identity.
};

}  // namespace steadydisk
