// Protobuf serializes a string that is not UTF-8, but refuses to parse it.

#include <gmock/gmock.h>

#include "catalog/catalog_keys.h"
#include "catalog/catalog_writer.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

class InvalidTextTest : public ManagerTest {
 protected:
  static proto::RequestRecord make_request_record(const std::string& caller) {
    proto::RequestRecord record;
    record.set_caller(caller);
    record.set_retry_key("key");
    record.set_sequence(1);
    record.mutable_reply()->mutable_failure()->set_message("truncated \xc3");
    return record;
  }

  // Stores the record as release 0.2.0 did.
  void store_unchecked_record(const auto& record) {
    SimulatedEtcd::Items items = etcd_.get_items();
    items[make_key(record)] = {make_key(record), record.SerializeAsString(), 1};
    etcd_.set_items(std::move(items));
  }

  void verify_request_record() {
    const proto::RequestRecord expected = make_request_record("admin:José");
    EXPECT_FALSE(etcd_.get_items().contains(make_key(make_request_record("admin:Jos\xe9"))));
    ASSERT_TRUE(etcd_.get_items().contains(make_key(expected)));
    proto::RequestRecord stored;
    ASSERT_TRUE(stored.ParseFromString(etcd_.get_items().at(make_key(expected)).value));
    EXPECT_EQ(stored.caller(), expected.caller());
    EXPECT_THAT(stored.reply().failure().message(), testing::StartsWith("truncated "));
  }
};

TEST_F(InvalidTextTest, WriterStoresOnlyWhatParses) {
  store_ = etcd_.create_client(manager_process_);
  CatalogWriter writer(manager_process_, *store_, 1s, [] { ADD_FAILURE(); });
  writer.start_committing({});
  const proto::RequestRecord record = make_request_record("admin:Jos\xe9");
  writer.put_record(record);
  world_.run_for(100ms);
  verify_request_record();
  writer.erase_record(record);
  world_.run_for(100ms);
  EXPECT_THAT(etcd_.get_items(), testing::ElementsAre(testing::Key(kLeaderKey)));
}

TEST_F(InvalidTextTest, ManagerLoadsAndRewritesTheRecordsOfAnEarlierRelease) {
  start_cluster(3);
  manager_.reset();
  proto::Schedule schedule;
  schedule.set_name("auto");
  schedule.set_interval_seconds(86400);
  schedule.set_keep_count(1);
  schedule.set_next_run_unix_seconds(
      std::chrono::system_clock::to_time_t(manager_process_.get_wall_time() + 1h));
  schedule.set_last_error("truncated \xc3");
  store_unchecked_record(schedule);
  store_unchecked_record(make_request_record("admin:Jos\xe9"));
  restart_manager();
  ASSERT_TRUE(world_.run_until([&] { return manager_->is_leader(); }, 10s));
  EXPECT_EQ(run_request("change_schedules {}").schedules_size(), 1);
  verify_request_record();
  EXPECT_TRUE(schedule.ParseFromString(etcd_.get_items().at(make_key(schedule)).value));
}

}  // namespace
}  // namespace steadydisk
