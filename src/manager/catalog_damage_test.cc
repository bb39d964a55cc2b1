#include "catalog/catalog_keys.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using google::protobuf::FieldDescriptor;

// Gives one field, at any depth, a value that is empty, extreme or used elsewhere.
void mutate_field(google::protobuf::Message& record, Random& random) {
  const auto& reflection = *record.GetReflection();
  const FieldDescriptor* field =
      record.GetDescriptor()->field(random.draw_below(record.GetDescriptor()->field_count()));
  const std::array<uint64_t, 4> numbers = {0, random.draw_below(100), uint64_t{1} << 44,
                                           UINT64_MAX};
  const uint64_t number = numbers[random.draw_below(numbers.size())];
  const std::array<const char*, 6> texts = {"", "unknown", "v0", "s", "g", "gateway"};
  const std::string text = texts[random.draw_below(texts.size())];
  const FieldDescriptor::CppType type = field->cpp_type();
  if (field->is_repeated()) {
    const int count = reflection.FieldSize(record, field);
    if (type == FieldDescriptor::CPPTYPE_STRING) {
      reflection.AddString(&record, field, text);
    } else if (type != FieldDescriptor::CPPTYPE_MESSAGE || number == 0) {
      reflection.ClearField(&record, field);
    } else if (const int index = random.draw_below(count + 1); index < count) {
      mutate_field(*reflection.MutableRepeatedMessage(&record, field, index), random);
    } else {
      mutate_field(*reflection.AddMessage(&record, field), random);
    }
  } else if (type == FieldDescriptor::CPPTYPE_MESSAGE) {
    mutate_field(*reflection.MutableMessage(&record, field), random);
  } else if (type == FieldDescriptor::CPPTYPE_STRING) {
    reflection.SetString(&record, field, text);
  } else if (type == FieldDescriptor::CPPTYPE_BOOL) {
    reflection.SetBool(&record, field, !reflection.GetBool(record, field));
  } else if (type == FieldDescriptor::CPPTYPE_ENUM) {
    reflection.SetEnumValue(&record, field, number % 4);
  } else if (type == FieldDescriptor::CPPTYPE_UINT32) {
    reflection.SetUInt32(&record, field, number);
  } else if (type == FieldDescriptor::CPPTYPE_UINT64) {
    reflection.SetUInt64(&record, field, number);
  } else if (type == FieldDescriptor::CPPTYPE_INT64) {
    reflection.SetInt64(&record, field, static_cast<int64_t>(number));
  }
}

// One cluster, which a test creates for each seed.
class MutatedCluster final : public ManagerTest {
 public:
  // Returns false if the manager has refused the catalog.
  bool run_with_mutation(uint64_t seed) {
    start_cluster(4);
    for (const char* request :
         {"create_volumes { names: ['v0', 'v1'] size_bytes: 8388608 consistency_group: 'g' }",
          "create_volumes { names: 'v2' size_bytes: 4096 }", "create_snapshots { snapshot: 's' }",
          "attach_volumes { names: ['v0', 'v2@s'] gateway: 'gateway' }",
          "change_schedules { set_schedule { name: 'a' interval_seconds: 9 keep_count: 1 } }"}) {
      EXPECT_EQ(get_failure(request), "");
    }
    manager_.reset();
    Random random(seed);
    const std::array mutations = {&MutatedCluster::mutate_record<proto::VolumeRecord>,
                                  &MutatedCluster::mutate_record<proto::VolumeRecord>,
                                  &MutatedCluster::mutate_record<proto::VolumeRecord>,
                                  &MutatedCluster::mutate_record<proto::SnapshotRecord>,
                                  &MutatedCluster::mutate_record<proto::StripeRecord>,
                                  &MutatedCluster::mutate_record<proto::NodeRecord>,
                                  &MutatedCluster::mutate_record<proto::ClusterRecord>,
                                  &MutatedCluster::mutate_record<proto::Schedule>};
    (this->*mutations[random.draw_below(mutations.size())])(random);
    manager_ = std::make_unique<Manager>(
        manager_process_.get_runtime(), *store_,
        ManagerOptions{
            .name = "manager", .listen_address = addresses_.front(), .request_timeout = 1s},
        [this](const Error& error) {
          EXPECT_TRUE(error.message.starts_with("load catalog: ")) << error.message;
          is_refused_ = true;
        });
    kill_node(0);
    world_.run_until([&] { return is_refused_ || manager_->is_leader(); }, 2s);
    for (const char* request :
         {"list_volumes {}", "create_snapshots { snapshot: 't' }", "get_status {}",
          "create_volumes { names: 'clone' origin { volume: 'v1' snapshot: 's' } }",
          "access_snapshots { volume: 'v0' snapshots: 's' holder_id: 1 }",
          "resize_volume { name: 'v2' size_bytes: 8388608 }",
          "set_consistency_group { names: 'v2' consistency_group: 'g' }",
          "detach_volumes { names: 'v0' force: true }",
          "revert_volumes { snapshot: 's' consistency_group: 'g' }",
          "fence_gateway { name: 'gateway' remove: true }", "delete_snapshots { snapshot: 't' }",
          "delete_volumes { names: ['clone', 'v2'] }", "list_snapshots {}", "get_status {}"}) {
      start_request(request);
      // A manager that starts a merge never leads, because fake nodes send no inventory.
      EXPECT_TRUE(world_.run_until([&] { return reply_ || !manager_->is_leader(); }, 2min))
          << "seed=" << seed << " request=" << request;
    }
    return !is_refused_;
  }

 private:
  void TestBody() override {}

  template <typename Record>
  std::vector<Record> list_records() const {
    std::vector<Record> records;
    const std::string key = make_key(Record());
    const std::string prefix = key.substr(0, key.find('/', std::strlen(kRecordKeyBegin)));
    for (const auto& [item_key, item] : etcd_.get_items()) {
      if (item_key.starts_with(prefix)) {
        records.emplace_back().ParseFromString(item.value);
      }
    }
    return records;
  }

  template <typename Record>
  void put_record(const Record& record) {
    SimulatedEtcd::Items items = etcd_.get_items();
    items[make_key(record)] = {make_key(record), record.SerializeAsString(), 1};
    etcd_.set_items(std::move(items));
  }

  template <typename Record>
  void mutate_record(Random& random) {
    std::vector<Record> records = list_records<Record>();
    Record& record = records.at(random.draw_below(records.size()));
    mutate_field(record, random);
    put_record(record);
  }

  bool is_refused_ = false;
};

// --gtest_repeat continues with further seeds.
TEST(CatalogMutationTest, ManagerAnswersOrNamesTheInvalidRecord) {
  static uint64_t seed = 0;
  std::set<bool> outcomes;
  for (int count = 0; count < 300; ++count) {
    outcomes.insert(MutatedCluster().run_with_mutation(++seed));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

}  // namespace
}  // namespace steadydisk
