#pragma once

#include <deque>
#include <map>
#include <memory>

#include "catalog/catalog_loader.h"
#include "catalog/catalog_writer.h"
#include "manager/server/control_server.h"
#include "restore/inventory.h"

namespace steadydisk {

// Takes the place of the Leader while the catalog is known to be old. It commands nothing: it asks
// the nodes and gateways what they hold, and writes the merged catalog. See
// journal/catalog-restore.md.
class CatalogRestorer final : public ControlServer::Observer {
 public:
  // `on_done` runs in a callback of `writer`, once the result is durable.
  CatalogRestorer(EventLoop& loop, ControlServer& server, CatalogWriter& writer,
                  CatalogContents catalog, Callback<> on_done);

  void handle_message(ConnectionId id, const proto::ToManager& message) override;
  // It runs no request. The next leader authorizes the repetition, whereas a denial would be final.
  bool is_snapshot_shared(const std::string& /*volume*/, const std::string& /*snapshot*/) override {
    return true;
  }
  void handle_close(ConnectionId id) override;

 private:
  void record_node_registration(ConnectionId id, const proto::RegisterNode& node);
  void request_inventory(ConnectionId id, const proto::ToManager& registration);
  Error describe_progress() const;
  void record_inventory(ConnectionId id, const proto::ToManager& registration,
                        const proto::ToManager& message);
  void start_merge();
  // These three run on another thread.
  void list_changes();
  template <typename Record>
  void list_record_changes(const std::vector<Record>& old_records,
                           const std::vector<Record>& new_records);
  void list_cleared_references();
  void write_next_changes();

  EventLoop& loop_;
  ControlServer& server_;
  CatalogWriter& writer_;
  CatalogContents catalog_;
  Callback<> on_done_;
  std::map<ConnectionId, proto::ToManager> registrations_;
  std::map<ConnectionId, proto::NodeInventory> partial_inventories_;
  ClusterInventory inventory_;
  Instant start_time_ = loop_.get_time();
  uint64_t foreign_cluster_id_ = 0;  // Of a node that has tried to register.
  CatalogContents merged_;
  std::deque<Callback<>> changes_;  // Each writes a record of `catalog_` or `merged_`, in order.
  Timer timer_;
  // While it is set, `catalog_` and `inventory_` are constant. A merge can outlast the leadership's
  // timeout, so it runs off the event loop, and its result is written in steps.
  std::shared_ptr<void> merge_task_;
};

}  // namespace steadydisk
