#include "control/ledger_migration.h"

#include <gtest/gtest.h>

#include "control/export_marks.h"

namespace steadydisk {
namespace {

TEST(LedgerMigrationTest, MarksOnlyTheNamesOfEndedExports) {
  proto::ExportClients ledger;
  for (const char* name : {"ended", "other@ended", "compacted@"}) {
    proto::ExportClient& client = *ledger.add_clients();
    client.set_export_name(name);
    client.set_has_export_ended(true);
  }
  ledger.mutable_clients(2)->add_name_hashes(hash_export_name("compacted@ended"));
  ledger.add_clients()->set_export_name("present");

  proto::ExportMarks marks;
  add_ledger_marks(ledger.clients(), marks);
  for (const char* name : {"ended", "other@ended", "compacted@ended"}) {
    EXPECT_FALSE(is_plain_name_allowed(marks, {name, 1})) << name;
  }
  for (const char* name : {"present", "other", "ended@new", "compacted", "compacted@new"}) {
    EXPECT_TRUE(is_plain_name_allowed(marks, {name, 1})) << name;
  }
  clear_export_marks(marks, "ended");
  EXPECT_TRUE(is_plain_name_allowed(marks, {"ended", 1}));
}

}  // namespace
}  // namespace steadydisk
