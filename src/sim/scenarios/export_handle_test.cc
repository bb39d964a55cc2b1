#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::ElementsAre;

// The interfaces in src/volume, as a front end uses them.
class ExportHandleTest : public ClusterFixture {
 protected:
  ExportHandleTest() : ClusterFixture(3) {}

  void attach_again() {
    ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
    ASSERT_TRUE(execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }"));
  }
};

TEST_F(ExportHandleTest, InvalidRequestsFailAndChangeNothing) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  const std::unique_ptr<Volume> snapshot = open_export("v@s");
  size_t failure_count = 0;
  const auto on_done = [&](const auto& result) {
    failure_count += !result && result.error().code == ErrorCode::kInvalidArgument ? 1 : 0;
  };
  const std::vector<std::pair<uint64_t, uint32_t>> ranges = {
      {0, 0}, {1, 512}, {0, 513}, {volume->get_size() - 512, 1024}, {UINT64_MAX - 511, 1024}};
  for (const auto& [offset, size] : ranges) {
    volume->read(offset, size, on_done);
    volume->write(offset, Buffer::allocate(size), on_done);
    volume->write_zeroes(offset, size, on_done);
    volume->query_allocation(offset, size, on_done);
    volume->query_changes("s", offset, size, on_done);
    snapshot->query_exclusive_versions(offset, size, on_done);
  }
  volume->query_exclusive_versions(0, kSectorSize, on_done);
  snapshot->write_zeroes(0, kSectorSize, on_done);
  EXPECT_EQ(failure_count, 0U);
  world.run_for(1ms);
  EXPECT_EQ(failure_count, 6 * ranges.size() + 2);
  EXPECT_TRUE(verify_volume());
}

TEST_F(ExportHandleTest, OpenHandleFollowsAResize) {
  const uint64_t previous_size = volume->get_size();
  std::vector<uint64_t> sizes;
  volume->subscribe_to_resize([&] { sizes.push_back(volume->get_size()); });
  ASSERT_TRUE(execute_request(
      fmt::format("resize_volume {{ name: 'v' size_bytes: {} }}", 2 * previous_size)));
  EXPECT_THAT(sizes, ElementsAre(2 * previous_size));
  bool is_written = false;
  volume->write_zeroes(previous_size, kSectorSize,
                       [&](const Result<>& result) { is_written = result.has_value(); });
  EXPECT_TRUE(world.run_until([&] { return is_written; }, 1s));
}

TEST_F(ExportHandleTest, LeaseReportsItsEndOnceToEachSubscription) {
  int end_count = 0;
  volume->subscribe_to_end([&] { ++end_count; });
  world.run_for(1s);
  EXPECT_FALSE(volume->has_ended());
  attach_again();
  EXPECT_TRUE(volume->has_ended());
  EXPECT_EQ(end_count, 1);
  volume->subscribe_to_end([&] { volume.reset(); });
  world.run_for(1ms);
  EXPECT_EQ(volume, nullptr);
}

TEST_F(ExportHandleTest, OnlyAnUncleanEndRefusesTheNextAdmission) {
  ASSERT_TRUE(volume->admit_client());
  volume->record_clean_end();
  volume.reset();
  attach_again();
  ASSERT_TRUE(open_export("v")->admit_client());
  attach_again();
  const Result<> admission = open_export("v")->admit_client();
  ASSERT_FALSE(admission);
  EXPECT_EQ(admission.error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(ExportHandleTest, SubscriberSeesThePresentAttachmentAndEachChange) {
  std::vector<std::string> events;
  auto subscription = get_gateway(0).get_gateway()->subscribe_to_attachments(
      [&](const VolumeDirectory::AttachmentChange& change) {
        events.push_back((change.is_attached ? "+" : "-") + change.export_name);
      });
  attach_again();
  const ExportToken second_token = open_export("v")->get_token();
  subscription.reset();
  attach_again();
  EXPECT_THAT(events, ElementsAre(append_export_token("+v", volume->get_token()),
                                  append_export_token("-v", volume->get_token()),
                                  append_export_token("+v", second_token)));
}

}  // namespace
}  // namespace steadydisk::sim
