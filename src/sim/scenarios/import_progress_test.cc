#include "sim/scenarios/backup_fixture.h"

namespace steadydisk::sim {
namespace {

class ImportProgressTest : public BackupFixture {
 protected:
  ImportProgressTest() : BackupFixture(4) {}
};

// Under release 0.2.0, the import of an earlier volume of the same name has written a block and
// recorded its own progress.
TEST_F(ImportProgressTest, UncheckedProgressIsImportedAgain) {
  ASSERT_TRUE(write_chunk(1, 0));
  const auto snapshot = execute_request("create_snapshots { snapshot: 'a' }");
  ASSERT_TRUE(snapshot);
  const std::string stream = export_stream("a", "");
  const Seeds expected_seeds = acknowledged_seeds;
  ASSERT_TRUE(execute_request("create_volumes { names: 'copy' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'copy' gateway: 'gateway0' }"));
  volume = open_export("copy");
  ASSERT_TRUE(write_chunk(1, 9));
  volume.reset();
  ASSERT_TRUE(execute_request("detach_volumes { names: 'copy' }"));
  const auto begun = execute_request(fmt::format(
      "change_import {{ volume: 'copy' snapshot: 'a' identity: '{}' size_bytes: 4194304 }}",
      snapshot->snapshots(0).identity()));
  ASSERT_TRUE(begun);
  ASSERT_TRUE(execute_request(fmt::format(
      "change_import {{ action: START_WRITES volume: 'copy' grant: {} applied_offset: 2097152 }}",
      begun->import_state().grant())));

  ASSERT_TRUE(import_stream(stream));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'copy' gateway: 'gateway0' }"));
  volume = open_export("copy");
  start_reads(*volume, expected_seeds);
  EXPECT_TRUE(wait_for_requests());
}

}  // namespace
}  // namespace steadydisk::sim
