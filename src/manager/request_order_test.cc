// Requests that are repeated, concurrent, or name an object by its id.

#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

constexpr const char* kCreate = "create_volumes { names: 'v' size_bytes: 4096 }";
constexpr const char* kDelete = "delete_volumes { names: 'v' if_exists: true }";
constexpr const char* kSnapshot = "create_snapshots { names { volume: 'v' snapshot: 's' } }";
constexpr const char* kDeleteSnapshot = "delete_snapshots { names { volume: 'v' snapshot: 's' } }";
constexpr const char* kDetach = "detach_volumes { names: 'v' force: true }";

class RequestOrderTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    ASSERT_EQ(get_failure(kCreate), "");
  }

  void require_success(const std::string& text) { EXPECT_EQ(get_failure(text), "") << text; }
  ErrorCode get_error_code(const std::string& text) {
    return static_cast<ErrorCode>(run_request(text).failure().code());
  }
  uint64_t get_volume_id() { return run_request("list_volumes { name: 'v' }").volumes(0).id(); }
  int count_snapshots() { return run_request("list_snapshots {}").snapshots_size(); }
};

TEST_F(RequestOrderTest, DestructiveApiCallNeedsARequestIdOrTheSubjectId) {
  require_success(kSnapshot);
  const std::string caller = "caller { role: 'admin' } ";
  for (const char* request : {kDelete, kDeleteSnapshot, kDetach}) {
    EXPECT_THAT(get_failure(caller + request), HasSubstr("needs a request_id")) << request;
  }
  require_success(caller + "retry_key: 'a' " + kDetach);
  require_success(caller + "retry_key: 'b' " + kDeleteSnapshot);
  require_success(fmt::format("{} subject_id: {} {}", caller, get_volume_id(), kDelete));
  EXPECT_EQ(get_status().volume_count(), 0);
}

TEST_F(RequestOrderTest, DeletionWithASubjectIdSparesALaterObjectOfThatName) {
  const uint64_t volume_id = get_volume_id();
  require_success(kDelete);
  require_success(kCreate);
  require_success(fmt::format("subject_id: {} {}", volume_id, kDelete));
  ASSERT_EQ(get_status().volume_count(), 1);

  const uint64_t snapshot_id = run_request(kSnapshot).snapshots(0).id();
  require_success(kDeleteSnapshot);
  require_success(kSnapshot);
  EXPECT_EQ(get_error_code(fmt::format("subject_id: {} {}", snapshot_id, kDeleteSnapshot)),
            ErrorCode::kNotFound);
  EXPECT_EQ(count_snapshots(), 1);
}

}  // namespace
}  // namespace steadydisk
