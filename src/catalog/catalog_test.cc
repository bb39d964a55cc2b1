#include <gtest/gtest.h>

#include "catalog/catalog_loader.h"
#include "catalog/catalog_writer.h"
#include "simio/simulated_etcd.h"

namespace steadydisk {
namespace {

constexpr Duration kLeaderTimeout = 2s;

// A process that campaigns, and has a writer while it leads.
struct Candidate {
  Candidate(SimulatedWorld& world, SimulatedEtcd& etcd, const std::string& host,
            const std::string& name, Duration timeout = kLeaderTimeout)
      : process(world, host),
        store(etcd.create_client(process)),
        election(process.get_runtime(), *store, name, timeout) {
    election.start_campaign(
        [this, timeout](Leadership leadership) {
          writer =
              std::make_unique<CatalogWriter>(process, *store, timeout, [this] { writer.reset(); });
          writer->start_committing(std::move(leadership));
        },
        [this](const KeyValueStore::Item& leader_key, bool is_silent) {
          is_leader_silent = is_silent;
          mirror.expect_revision(leader_key.revision);
        });
  }

  SimulatedProcess process;
  std::unique_ptr<KeyValueStore> store;
  LeaderElection election;
  CatalogMirror mirror{process, *store, [](bool) {}};
  std::unique_ptr<CatalogWriter> writer;
  bool is_leader_silent = false;
};

proto::ClusterRecord make_cluster(uint32_t format_version = kCatalogFormatVersion) {
  proto::ClusterRecord record;
  record.set_format_version(format_version);
  record.set_next_id(1 << 20);
  return record;
}

proto::VolumeRecord make_volume(uint64_t id) {
  proto::VolumeRecord record;
  record.set_id(id);
  record.set_size_bytes(4096);
  return record;
}

class CatalogTest : public testing::Test {
 protected:
  bool wait_until_elected(const Candidate& candidate, Duration timeout = 60s) {
    return world_.run_until([&] { return candidate.writer != nullptr; }, timeout);
  }

  EncodedCatalog list_stored_records() const {
    EncodedCatalog records;
    for (const auto& [key, item] : etcd_.get_items()) {
      records[key] = item.value;
    }
    records.erase(kLeaderKey);
    return records;
  }

  bool is_current(const CatalogMirror& mirror) const {
    const KeyValueStore::Item* leader_key = mirror.get_leader_key();
    return leader_key != nullptr && leader_key->value == etcd_.get_items().at(kLeaderKey).value;
  }

  Result<CatalogContents> flush_and_load(Candidate& candidate) {
    bool is_durable = false;
    candidate.writer->run_when_durable([&] { is_durable = true; });
    EXPECT_TRUE(world_.run_until([&] { return is_durable; }, 600s));
    std::optional<Result<CatalogContents>> contents;
    const EncodedCatalog records = list_stored_records();
    const CatalogLoader loader(candidate.process, records, [&](Result<CatalogContents> result) {
      contents = std::move(result);
    });
    EXPECT_TRUE(world_.run_until([&] { return contents.has_value(); }));
    return contents.value();
  }

  SimulatedWorld world_;
  SimulatedEtcd etcd_{world_};
};

TEST_F(CatalogTest, StandbyTakesOverOnlyWhenTheLeaderStopsRenewing) {
  Candidate first(world_, etcd_, "a", "a");
  ASSERT_TRUE(wait_until_elected(first));
  const Candidate second(world_, etcd_, "b", "b");
  EXPECT_FALSE(wait_until_elected(second, 200s));
  EXPECT_GT(etcd_.get_compacted_revision(), 0);

  first.process.set_paused(true);
  EXPECT_TRUE(wait_until_elected(second, 3s));
}

TEST_F(CatalogTest, HistoryOfLargeRecordsIsBoundedInBytes) {
  constexpr size_t kRecordBytes = 512 << 10;
  Candidate leader(world_, etcd_, "a", "a");
  ASSERT_TRUE(wait_until_elected(leader));
  proto::VolumeRecord record = make_volume(1);
  record.set_name(std::string(kRecordBytes, 'v'));
  for (int count = 0; count < 300; ++count) {
    leader.writer->put_record(record);
    ASSERT_TRUE(world_.run_until([&] { return leader.writer->get_backlog() == 0; }));
  }
  EXPECT_LE((etcd_.get_revision() - etcd_.get_compacted_revision()) * kRecordBytes, 130 << 20);
}

TEST_F(CatalogTest, SilenceIsWithdrawnWhenTheLeaderCommitsAgain) {
  Candidate first(world_, etcd_, "a", "a");
  ASSERT_TRUE(wait_until_elected(first));
  const Candidate second(world_, etcd_, "b", "b");
  EXPECT_FALSE(world_.run_until([&] { return second.is_leader_silent; }, 10s));

  first.process.set_paused(true);
  ASSERT_TRUE(world_.run_until([&] { return second.is_leader_silent; }, 1s));
  first.process.set_paused(false);
  EXPECT_TRUE(world_.run_until([&] { return !second.is_leader_silent; }, 500ms));

  first.process.set_paused(true);
  ASSERT_TRUE(wait_until_elected(second));
  EXPECT_TRUE(second.is_leader_silent);
}

TEST_F(CatalogTest, DeposedLeaderCommitsNothing) {
  Candidate first(world_, etcd_, "a", "manager");
  ASSERT_TRUE(wait_until_elected(first));
  const Candidate restarted(world_, etcd_, "b", "manager");
  ASSERT_FALSE(wait_until_elected(restarted, 10s));
  first.process.set_paused(true);
  ASSERT_TRUE(wait_until_elected(restarted, 1200ms));
  first.process.set_paused(false);

  bool is_durable = false;
  first.writer->put_record(make_volume(1));
  first.writer->run_when_durable([&] { is_durable = true; });
  world_.run_for(1s);
  EXPECT_EQ(first.writer, nullptr);
  EXPECT_FALSE(is_durable);
  EXPECT_FALSE(etcd_.get_items().contains(make_key(make_volume(1))));
}

TEST_F(CatalogTest, LostAndLateTransactionsApplyOnceAndInOrder) {
  Candidate leader(world_, etcd_, "a", "a", /*timeout=*/100s);
  ASSERT_TRUE(wait_until_elected(leader));
  etcd_.get_options().lost_request_probability = 0.1;
  etcd_.get_options().lost_reply_probability = 0.2;
  etcd_.get_options().late_request_probability = 0.2;
  leader.writer->put_record(make_cluster());
  for (uint64_t id = 1; id <= 12000; ++id) {
    leader.writer->put_record(make_volume(id));
  }
  for (uint64_t id = 1; id <= 1000; ++id) {
    leader.writer->erase_record(make_volume(id));
  }
  EXPECT_EQ(flush_and_load(leader).value().volumes.size(), 11000);
}

TEST_F(CatalogTest, ReservedChangesShareOneTransaction) {
  Candidate leader(world_, etcd_, "a", "a");
  ASSERT_TRUE(wait_until_elected(leader));
  leader.writer->put_record(make_cluster());
  for (uint64_t id = 1; id <= 200; ++id) {
    if (id == 101) {
      leader.writer->reserve_changes(100);
    }
    leader.writer->put_record(make_volume(id));
  }
  ASSERT_TRUE(flush_and_load(leader));
  EXPECT_EQ(etcd_.get_items().at(make_key(make_volume(101))).revision,
            etcd_.get_items().at(make_key(make_volume(200))).revision);
}

TEST_F(CatalogTest, WriterHoldsChangesAndCallbacksUntilItLeads) {
  Candidate candidate(world_, etcd_, "a", "a");
  CatalogWriter writer(candidate.process, *candidate.store, kLeaderTimeout, [] { FAIL(); });
  writer.run_when_durable([] { FAIL(); });
  writer.put_record(make_volume(1));
  world_.run_for(10s);
  EXPECT_TRUE(list_stored_records().empty());
}

TEST_F(CatalogTest, MirrorWithTheStoredLeaderKeyHasTheStoredRecords) {
  Candidate leader(world_, etcd_, "a", "a", /*timeout=*/100s);
  ASSERT_TRUE(wait_until_elected(leader));
  for (uint64_t id = 1; id <= 9000; ++id) {  // Several pages.
    leader.writer->put_record(make_volume(id));
  }
  world_.run_for(1s);
  etcd_.get_options().lost_reply_probability = 0.01;
  const Candidate standby(world_, etcd_, "b", "b");
  int current_count = 0;
  for (int round = 0; round < 2000; ++round) {
    leader.writer->erase_record(make_volume(1 + world_.get_random("test").draw_below(9000)));
    leader.writer->put_record(make_volume(1 + world_.get_random("test").draw_below(9000)));
    world_.run_for(world_.get_random("test").draw_duration(0ms, 20ms));
    if (round % 20 == 0 && is_current(standby.mirror)) {
      ++current_count;
      ASSERT_TRUE(standby.mirror.get_records() == list_stored_records()) << "round=" << round;
    }
  }
  EXPECT_GT(current_count, 10);
  EXPECT_LT(current_count, 90);
}

TEST_F(CatalogTest, MirrorStartsOverWhenARestoreHasStalledItsWatch) {
  Candidate leader(world_, etcd_, "a", "a");
  ASSERT_TRUE(wait_until_elected(leader));
  const Candidate standby(world_, etcd_, "b", "b", /*timeout=*/10s);
  const SimulatedEtcd::Items backup = etcd_.get_items();
  leader.writer->put_record(make_volume(1));
  world_.run_for(1s);
  ASSERT_EQ(standby.mirror.get_records().size(), 1);

  etcd_.set_items(backup);
  EXPECT_FALSE(is_current(standby.mirror));
  ASSERT_TRUE(world_.run_until([&] { return is_current(standby.mirror); }, 5s));
  EXPECT_TRUE(standby.mirror.get_records().empty());
}

TEST_F(CatalogTest, LoaderRefusesAnotherFormatVersion) {
  Candidate leader(world_, etcd_, "a", "a");
  ASSERT_TRUE(wait_until_elected(leader));
  leader.writer->put_record(make_cluster(kCatalogFormatVersion + 1));
  const Result<CatalogContents> contents = flush_and_load(leader);
  ASSERT_FALSE(contents);
  EXPECT_EQ(contents.error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace steadydisk
