#include "manager/manager.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/rare_path.h"
#include "manager/catalog_restorer.h"
#include "manager/leader.h"

namespace steadydisk {
namespace {

// In leader timeouts. A standby needs one to take over, one to write its record and one to have it
// read. Only then do the records describe the new leader.
constexpr int kHandoverTimeoutCount = 3;

}  // namespace

Manager::Manager(Runtime runtime, KeyValueStore& store, ManagerOptions options,
                 Callback<const Error&> on_fatal_error)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      on_fatal_error_(std::move(on_fatal_error)),
      server_(std::make_unique<ControlServer>(runtime, options_.audit_log)),
      control_hosts_(std::make_unique<ControlHostMonitor>(
          runtime, store, *server_, options_,
          [this](const Error& error) { report_fatal_error(error); })),
      election_(std::make_unique<LeaderElection>(runtime, store, options_.name,
                                                 options_.leader_timeout)) {
  if (Result<> listening = server_->listen_on(options_.listen_address); !listening) {
    report_fatal_error(listening.error());
    return;
  }
  start_campaign();
}

Manager::~Manager() = default;

void Manager::stop_service(Callback<> on_done) {
  stop_leading();
  election_.reset();
  control_hosts_->announce_stop(std::move(on_done));
}

void Manager::start_campaign() {
  create_writer();
  mirror_ = std::make_unique<CatalogMirror>(
      runtime_.loop, store_,
      [this](bool are_records_changed) { handle_mirror_update(are_records_changed); },
      // The failure that ends the leader can also end DNS.
      [this](const proto::NodeRecord& node) {
        if (!node.is_replaced()) {
          runtime_.network.prefetch_address(
              node.address(), {node.resolved_addresses().begin(), node.resolved_addresses().end()});
        }
      });
  election_->start_campaign(
      [this](const Leadership& leadership) { handle_election(leadership); },
      [this](const KeyValueStore::Item& key, bool is_silent) { handle_poll(key, is_silent); });
}

void Manager::create_writer() {
  writer_ = std::make_unique<CatalogWriter>(runtime_.loop, store_, options_.leader_timeout, [this] {
    spdlog::warn("manager '{}' has lost leadership", options_.name);
    stop_leading();
    start_campaign();
  });
}

void Manager::handle_election(const Leadership& leadership) {
  spdlog::info("manager '{}' has won the election", options_.name);
  session_id_ = leadership.record.session_id();
  writer_->start_committing(leadership);
  reachability_timer_.start(kHandoverTimeoutCount * options_.leader_timeout,
                            [this] { resign_if_unreachable(); });
  if (leader_) {
    mirror_.reset();
    finish_takeover();
  } else if (contents_) {
    load_catalog();
  } else {
    mirror_->expect_revision(leadership.revision);
    start_preparation();
  }
}

void Manager::handle_poll(const KeyValueStore::Item& leader_key, bool is_leader_silent) {
  const auto value = is_leader_silent ? std::optional(leader_key.value) : std::nullopt;
  if (std::exchange(silent_leader_value_, value) != value) {
    discard_preparation();
  }
  mirror_->expect_revision(leader_key.revision);
  start_preparation();
}

void Manager::handle_mirror_update(bool are_records_changed) {
  if (are_records_changed) {
    discard_preparation();
  }
  if (const KeyValueStore::Item* leader_key = mirror_->get_leader_key()) {
    election_->record_renewal(*leader_key);
  }
  start_preparation();
}

void Manager::start_preparation() {
  const KeyValueStore::Item* leader_key = mirror_->get_leader_key();
  if (preparation_ || leader_key == nullptr) {
    return;
  }
  proto::LeaderRecord holder;
  const bool is_current =
      session_id_ ? holder.ParseFromString(leader_key->value) && holder.session_id() == session_id_
                  : leader_key->value == silent_leader_value_;
  if (is_current) {
    mirror_->verify_records(preparation_.emplace().bind([this] { decode_mirror(); }));
  }
}

void Manager::decode_mirror() {
  loader_ = std::make_unique<CatalogLoader>(
      runtime_.loop, mirror_->get_records(), [this](Result<CatalogContents> contents) {
        contents_ = std::make_unique<Result<CatalogContents>>(std::move(contents));
        const Result<CatalogContents>& catalog = *contents_;
        if (session_id_ || (catalog && catalog->cluster && !catalog->cluster->is_restoring())) {
          load_catalog();
        }
      });
}

void Manager::load_catalog() {
  if (session_id_) {
    mirror_.reset();
  }
  Result<CatalogContents> catalog = std::move(*std::exchange(contents_, nullptr));
  if (!catalog) {
    load_result_ = tl::unexpected(catalog.error());
    finish_takeover();
    return;
  }
  if (!catalog->cluster) {
    catalog->cluster.emplace().set_format_version(runtime_.versions.get_supported_version());
    catalog->cluster->set_cluster_id(runtime_.get_random("manager").draw_bits() | 1);
    catalog->cluster->set_next_id(1);
    writer_->put_record(*catalog->cluster);
  }
  spdlog::info("manager '{}' has read the catalog (volume_count={} snapshot_count={})",
               options_.name, catalog->volumes.size(), catalog->snapshots.size());
  // A callback of the writer must not destroy it.
  auto restart_leading = [this] {
    restart_timer_.start(0s, [this] {
      stop_leading();
      start_campaign();
    });
  };
  if (catalog->cluster->is_restoring()) {
    restorer_ = std::make_unique<CatalogRestorer>(runtime_.loop, *server_, *writer_,
                                                  std::move(*catalog), restart_leading);
    server_->set_observer(restorer_.get());
    return;
  }
  leader_ = std::make_unique<Leader>(runtime_, options_, *server_, *control_hosts_, *writer_,
                                     catalog->cluster->cluster_id(), restart_leading);
  leader_->load_catalog(std::move(*catalog), [this](const Result<>& result) {
    load_result_ = result;
    finish_takeover();
  });
}

// An elected manager gets here only while it decodes, because it then destroys the mirror.
void Manager::discard_preparation() {
  preparation_.reset();
  loader_.reset();
  contents_.reset();
  load_result_.reset();
  if (leader_) {
    count_rare_path<"manager.preparation_discarded">();
    leader_.reset();
    create_writer();
  }
}

void Manager::finish_takeover() {
  if (!session_id_ || !load_result_) {
    return;
  }
  if (!*load_result_) {
    report_fatal_error(load_result_->error());
    stop_leading();
    return;
  }
  spdlog::info("manager '{}' is the leader", options_.name);
  is_leader_ = true;
  leader_->start_leading();
  server_->set_observer(leader_.get());
}

void Manager::resign_if_unreachable() {
  const std::string* standby_name = control_hosts_->find_more_reachable_standby();
  if (standby_name == nullptr) {
    reachability_timer_.start(options_.leader_timeout, [this] { resign_if_unreachable(); });
    return;
  }
  spdlog::warn("manager '{}' resigns, because more nodes and gateways reach manager '{}'",
               options_.name, *standby_name);
  stop_leading();
  restart_timer_.start(kHandoverTimeoutCount * options_.leader_timeout,
                       [this] { start_campaign(); });
}

void Manager::stop_leading() {
  reachability_timer_.cancel();
  server_->set_observer(nullptr);
  is_leader_ = false;
  session_id_.reset();
  silent_leader_value_.reset();
  restart_timer_.cancel();
  leader_.reset();
  restorer_.reset();
  discard_preparation();
  mirror_.reset();
  writer_.reset();
}

void Manager::report_fatal_error(const Error& error) {
  runtime_.loop.defer(lifetime_.bind([this, error] { on_fatal_error_(error); }));
}

}  // namespace steadydisk
