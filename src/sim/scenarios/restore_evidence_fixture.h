#pragma once

#include "catalog/catalog_keys.h"
#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {

// Adds control of the nodes, and access to the catalog's records.
class RestoreEvidenceFixture : public RestoreFixture {
 protected:
  using RestoreFixture::RestoreFixture;

  template <typename... Arguments>
  bool run_request(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    return execute_request(fmt::format(text, std::forward<Arguments>(arguments)...)).has_value();
  }
  proto::VolumeInfo get_volume(const std::string& name) {
    return execute_request("list_volumes { name: '" + name + "' }").value().volumes(0);
  }
  bool attach_volume(const std::string& name) {
    return run_request("attach_volumes {{ names: '{}' gateway: 'gateway0' }}", name);
  }
  // The fixture's writes and checks then concern this volume.
  void create_filled_volume(const std::string& name, uint64_t size_bytes, uint64_t seed) {
    ASSERT_TRUE(run_request("create_volumes {{ names: '{}' size_bytes: {} }}", name, size_bytes));
    ASSERT_TRUE(attach_volume(name));
    volume = open_export(name);
    ASSERT_TRUE(write_all_chunks(seed));
  }
  void detach_volume(const std::string& name) {
    volume.reset();
    ASSERT_TRUE(run_request("detach_volumes {{ names: '{}' }}", name));
  }
  bool write_block(uint64_t offset) {
    std::optional<Result<>> result;
    volume->write(offset, make_chunk(0, offset), [&](const Result<>& done) { result = done; });
    return world.run_until([&] { return result.has_value(); }, 60s) && *result;
  }
  bool verify_block(uint64_t offset) {
    std::optional<bool> is_equal;
    volume->read(offset, kBlockSize, [&](const Result<std::vector<Buffer>>& buffers) {
      is_equal = buffers && std::ranges::equal(buffers->front().get_bytes(),
                                               make_chunk(0, offset).get_bytes().first(kBlockSize));
    });
    return world.run_until([&] { return is_equal.has_value(); }, 60s) && *is_equal;
  }

  std::vector<NodeHost*> list_nodes() {
    std::vector<NodeHost*> nodes;
    std::ranges::transform(cluster.get_nodes(), std::back_inserter(nodes),
                           &std::unique_ptr<NodeHost>::get);
    return nodes;
  }
  // The first `count` voters of a group.
  std::vector<NodeHost*> list_group_nodes(const proto::GroupInfo& group, int count) {
    std::vector<NodeHost*> nodes = list_nodes();
    std::erase_if(nodes, [&](const NodeHost* node) {
      return std::count(group.nodes().begin(), group.nodes().begin() + count, node->get_name()) ==
             0;
    });
    return nodes;
  }
  void crash_nodes(const std::vector<NodeHost*>& nodes) {
    for (NodeHost* node : nodes) {
      node->crash(CrashKind::kKill);
    }
  }
  void start_nodes(const std::vector<NodeHost*>& nodes) {
    std::ranges::for_each(nodes, &Host::start);
    wait_for_merge();
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
  void replace_disk(NodeHost& node) {
    node.crash(CrashKind::kKill);
    node.get_disk().restore_image({});
    node.start();
  }
  uint32_t get_node_id(const NodeHost& node) {
    const proto::ClusterStatus status = get_status();
    const auto info = std::ranges::find(status.nodes(), node.get_name(), &proto::NodeInfo::name);
    return info == status.nodes().end() ? 0 : info->id();
  }
  void expect_stable_leader() {
    for (int count = 0; count < 30; ++count) {
      ASSERT_TRUE(execute_request("get_status {}")) << "count=" << count;
      world.run_for(500ms);
    }
  }

  template <typename Record>
  std::vector<Record> list_records(std::string_view kind) {
    std::vector<Record> records;
    for (const auto& [key, item] : cluster.get_etcd().get_items()) {
      if (key.starts_with(fmt::format("{}{}/", kRecordKeyBegin, kind))) {
        EXPECT_TRUE(records.emplace_back().ParseFromString(item.value));
      }
    }
    return records;
  }
  // Rewrites the backup, or the catalog of a stopped manager.
  template <typename Record>
  void put_record(const Record& record) {
    SimulatedEtcd::Items items = cluster.get_etcd().get_items();
    items.at(make_key(record)).value = record.SerializeAsString();
    cluster.get_etcd().set_items(std::move(items));
  }
  // As if release 0.2.0 had led last.
  void clear_order_epoch() {
    SimulatedEtcd::Items items = cluster.get_etcd().get_items();
    proto::LeaderRecord leader;
    ASSERT_TRUE(leader.ParseFromString(items.at(kLeaderKey).value));
    leader.clear_order_epoch();
    items.at(kLeaderKey).value = leader.SerializeAsString();
    cluster.get_etcd().set_items(std::move(items));
  }
  void take_backup_once(const std::function<bool(const proto::VolumeRecord&)>& is_reached) {
    if (std::ranges::any_of(list_records<proto::VolumeRecord>("volume"), is_reached)) {
      return take_backup();
    }
    world.schedule_event(100us, [=, this] { take_backup_once(is_reached); });
  }
};

}  // namespace steadydisk::sim
