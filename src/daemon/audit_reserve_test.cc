#include "daemon/audit_reserve.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

TEST(AuditReserveTest, FloodingTenantLeavesSpaceForOtherCallers) {
  constexpr uint64_t kRecordBytes = 4096;
  const AuditRecord flood{.peer = PeerIdentity{PeerRole::kProvisioner, "red"}};
  AuditReserve reserve;
  uint64_t available_bytes = 2 * AuditReserve::kReserveBytes;
  do {
    reserve.set_available_bytes(available_bytes -= kRecordBytes);
  } while (available_bytes > 0 && reserve.admit_record(flood, kRecordBytes));
  EXPECT_EQ(available_bytes, AuditReserve::kReserveBytes - AuditReserve::kBytesPerCredential);
  EXPECT_TRUE(
      reserve.admit_record({.peer = PeerIdentity{PeerRole::kProvisioner, "blue"}}, kRecordBytes));
  EXPECT_TRUE(reserve.admit_record({.peer = PeerIdentity{PeerRole::kAdmin, "alice"}},
                                   2 * AuditReserve::kBytesPerCredential));
  reserve.set_available_bytes(2 * AuditReserve::kReserveBytes);
  EXPECT_TRUE(reserve.admit_record(flood, kRecordBytes));
}

}  // namespace
}  // namespace steadydisk
