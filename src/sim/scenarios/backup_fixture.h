#pragma once

#include "backup/memory_stream.h"
#include "backup/snapshot_reader.h"
#include "backup/stream_import.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {

// Adds a backup client, which exports the volume "v" and imports into the volume "copy".
class BackupFixture : public ClusterFixture {
 protected:
  using ClusterFixture::ClusterFixture;

  std::string export_stream(const std::string& snapshot, const std::string& base) {
    return backup::write_to_string([&](std::FILE* file) {
      backup::StreamWriter writer(file);
      EXPECT_TRUE(backup::SnapshotReader::open_snapshot(environment, "v", snapshot, base)
                      .and_then([&](const auto& reader) { return reader->write_stream(writer); }));
    });
  }
  Result<backup::StreamSummary> import_stream(std::string stream) {
    return backup::import_stream(environment, backup::open_string(stream).get(), "copy");
  }

  SimulatedProcess process{world, "backup"};
  std::unique_ptr<backup::ClusterConnections> idle_connections;
  backup::Environment environment{
      process.get_runtime(),
      {cluster.get_managers().front()->get_address()},
      [this] {
        STEADYDISK_CHECK(world.run_until([this] { return is_stopped_; }));
        is_stopped_ = false;
      },
      [this] { is_stopped_ = true; },
      [](auto&&...) {},
      /*job_attempt_id=*/0,
      &idle_connections};

 private:
  bool is_stopped_ = false;
};

}  // namespace steadydisk::sim
