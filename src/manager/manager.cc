#include "manager/manager.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "manager/catalog_restorer.h"
#include "manager/leader.h"

namespace steadydisk {

Manager::Manager(Runtime runtime, KeyValueStore& store, ManagerOptions options,
                 Callback<const Error&> on_fatal_error)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      on_fatal_error_(std::move(on_fatal_error)),
      server_(std::make_unique<ControlServer>(runtime, options_.audit_log)),
      election_(std::make_unique<LeaderElection>(runtime, store, options_.name,
                                                 options_.leader_timeout)) {
  if (Result<> listening = server_->listen_on(options_.listen_address); !listening) {
    report_fatal_error(listening.error());
    return;
  }
  start_campaign();
}

Manager::~Manager() = default;

void Manager::start_campaign() {
  election_->start_campaign(
      [this](Leadership leadership) {
        writer_ = std::make_unique<CatalogWriter>(
            runtime_.loop, store_, std::move(leadership), options_.leader_timeout, [this] {
              spdlog::warn("manager '{}' has lost leadership", options_.name);
              stop_leading();
              start_campaign();
            });
        if (!loader_) {
          read_catalog();
        } else if (contents_) {
          start_leading();
        }
      },
      [this](bool is_leader_silent) {
        loader_.reset();
        contents_.reset();
        if (is_leader_silent) {
          read_catalog();
        }
      });
}

void Manager::read_catalog() {
  loader_ = std::make_unique<CatalogLoader>(
      runtime_.loop, store_, [this](Result<CatalogContents> contents) {
        contents_ = std::make_unique<Result<CatalogContents>>(std::move(contents));
        if (writer_) {
          start_leading();
        }
      });
}

void Manager::start_leading() {
  Result<CatalogContents> catalog = std::move(*std::exchange(contents_, nullptr));
  if (!catalog) {
    finish_loading(tl::unexpected(catalog.error()));
    return;
  }
  if (!catalog->cluster) {
    catalog->cluster.emplace().set_format_version(kCatalogFormatVersion);
    catalog->cluster->set_cluster_id(runtime_.random.draw_bits() | 1);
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
  leader_ = std::make_unique<Leader>(runtime_, options_, *server_, *writer_,
                                     catalog->cluster->cluster_id(), restart_leading);
  leader_->load_catalog(std::move(*catalog),
                        [this](const Result<>& result) { finish_loading(result); });
}

void Manager::finish_loading(const Result<>& result) {
  if (!result) {
    stop_leading();
    report_fatal_error(result.error());
    return;
  }
  spdlog::info("manager '{}' is the leader", options_.name);
  is_leader_ = true;
  server_->set_observer(leader_.get());
}

void Manager::stop_leading() {
  server_->set_observer(nullptr);
  is_leader_ = false;
  restart_timer_.cancel();
  leader_.reset();
  restorer_.reset();
  loader_.reset();
  writer_.reset();
}

void Manager::report_fatal_error(const Error& error) {
  runtime_.loop.defer(lifetime_.bind([this, error] { on_fatal_error_(error); }));
}

}  // namespace steadydisk
