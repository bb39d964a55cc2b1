// An import is suspended at each of its steps, while other commands end it and reuse its name.

#include <gmock/gmock.h>

#include "sim/scenarios/backup_fixture.h"

namespace steadydisk::sim {
namespace {

enum class Replacement : uint8_t { kAbort, kNewVolume, kNewImport };
enum class StreamKind : uint8_t { kIntact, kTruncated };

// Like a pipe, the file cannot seek. `bytes` must outlive it.
backup::File open_pipe(std::string_view& bytes) {
  const auto read_bytes = [](void* cookie, char* destination, size_t size) {
    auto& remaining_bytes = *static_cast<std::string_view*>(cookie);
    const size_t count = remaining_bytes.copy(destination, size);
    remaining_bytes.remove_prefix(count);
    return static_cast<ssize_t>(count);
  };
  return backup::File(fopencookie(&bytes, "r", {.read = read_bytes}));
}

class StaleImportTest : public BackupFixture,
                        public testing::WithParamInterface<std::tuple<Replacement, StreamKind>> {
 protected:
  static constexpr uint64_t kNewSeed = 7;

  StaleImportTest() : BackupFixture(4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(BackupFixture::SetUp());
    for (uint32_t chunk = 2; chunk < kChunkCount; ++chunk) {
      ASSERT_TRUE(write_chunk(chunk, 0));
    }
    require_success("create_snapshots { snapshot: 'a' }");
    stream_ = export_stream("a", "");
    if (std::get<StreamKind>(GetParam()) == StreamKind::kTruncated) {
      stream_.pop_back();
    }
    identity_ = require_success("list_snapshots {}").snapshots(0).identity();
  }

  proto::AdminReply require_success(const std::string& text) {
    const Result<proto::AdminReply> reply = execute_request(text);
    EXPECT_TRUE(reply) << text << ": " << reply.error().message;
    return reply.value_or(proto::AdminReply());
  }
  // Empty if the volume does not exist.
  std::string get_volume_state() {
    const auto reply = execute_request("list_volumes { name: 'copy' }");
    return reply ? reply->volumes(0).state() : "";
  }
  void delete_volume() {
    require_success(
        "delete_snapshots { names { volume: 'copy' snapshot: 'a' } if_exists: true force: true }");
    require_success("delete_volumes { names: 'copy' if_exists: true }");
  }
  template <typename Function>
  void access_volume(Function access) {
    require_success("attach_volumes { names: 'copy' gateway: 'gateway0' }");
    volume = open_export("copy");
    access();
    volume.reset();
    require_success("detach_volumes { names: 'copy' force: true }");
  }

  // Returns false if there is nothing to replace at this step.
  bool replace_import() {
    const Replacement replacement = std::get<Replacement>(GetParam());
    const std::string state = get_volume_state();
    if (state.empty() || (replacement == Replacement::kNewImport && state != "importing")) {
      return false;
    }
    if (replacement != Replacement::kAbort) {
      delete_volume();
      require_success("create_volumes { names: 'copy' size_bytes: 4194304 }");
    } else if (state == "importing") {
      EXPECT_TRUE(backup::abort_import(environment, "copy"));
    }
    if (replacement == Replacement::kNewImport) {
      require_success(fmt::format(
          "change_import {{ volume: 'copy' snapshot: 'a' identity: '{}' size_bytes: 4194304 }}",
          identity_));
      new_import_ =
          require_success("change_import { action: START_WRITES volume: 'copy' grant: 1 }")
              .import_state();
    } else {
      access_volume([&] { EXPECT_TRUE(write_chunk(0, kNewSeed)); });
    }
    return true;
  }

  void verify_replacement() {
    if (std::get<Replacement>(GetParam()) == Replacement::kNewImport) {
      ASSERT_EQ(get_volume_state(), "importing");
      EXPECT_EQ(require_success("change_import { action: REFRESH volume: 'copy' grant: 1 }")
                    .import_state()
                    .DebugString(),
                new_import_.DebugString());
      return;
    }
    ASSERT_EQ(get_volume_state(), "detached");
    access_volume([&] {
      start_read(*volume, 0, kNewSeed);
      EXPECT_TRUE(wait_for_requests());
    });
  }

  // Returns false if the import has fewer steps.
  bool run_import(int suspended_step) {
    int step = 0;
    bool is_stopped = false;
    bool is_replaced = false;
    backup::Environment stale_environment{
        stale_process_.get_runtime(), environment.manager_addresses,
        [&] {
          STEADYDISK_CHECK(world.run_until([&] { return is_stopped; }));
          is_stopped = false;
          if (step++ == suspended_step) {
            stale_process_.set_paused(true);
            world.run_for(2500ms);  // A renewal is then due.
            is_replaced = replace_import();
            stale_process_.set_paused(false);
          }
        },
        [&] { is_stopped = true; }, environment.on_progress};
    std::string_view bytes = stream_;
    backup::import_stream(stale_environment, open_pipe(bytes).get(), "copy");
    world.run_for(100ms);
    if (is_replaced) {
      ++replacement_count;
      verify_replacement();
    } else if (step <= suspended_step) {
      EXPECT_EQ(get_volume_state(),
                std::get<StreamKind>(GetParam()) == StreamKind::kIntact ? "detached" : "");
    }
    delete_volume();
    return step > suspended_step;
  }

  int replacement_count = 0;

 private:
  SimulatedProcess stale_process_{world, "stale-backup"};
  std::string stream_;
  std::string identity_;
  proto::ImportState new_import_;
};

TEST_P(StaleImportTest, ChangesNothingThatALaterCommandHasCreatedOrWritten) {
  for (int step = 0; run_import(step); ++step) {
    ASSERT_FALSE(HasFailure()) << "step=" << step;
  }
  EXPECT_GE(replacement_count, 4);
}

INSTANTIATE_TEST_SUITE_P(
    Replacements, StaleImportTest,
    testing::Combine(testing::Values(Replacement::kAbort, Replacement::kNewVolume,
                                     Replacement::kNewImport),
                     testing::Values(StreamKind::kIntact, StreamKind::kTruncated)));

}  // namespace
}  // namespace steadydisk::sim
