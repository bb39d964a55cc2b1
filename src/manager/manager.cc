#include "manager/manager.h"

#include <spdlog/spdlog.h>

#include <utility>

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
  election_->start_campaign([this](Leadership leadership) {
    writer_ = std::make_unique<CatalogWriter>(
        runtime_.loop, store_, std::move(leadership), options_.leader_timeout, [this] {
          spdlog::warn("manager '{}' has lost leadership", options_.name);
          stop_leading();
          start_campaign();
        });
    load_catalog();
  });
}

void Manager::load_catalog() {
  loader_ = std::make_unique<CatalogLoader>(
      runtime_.loop, store_, [this](Result<CatalogContents> contents) {
        loader_.reset();
        const Result<> loaded = contents.and_then([&](CatalogContents& catalog) {
          if (!catalog.cluster) {
            catalog.cluster.emplace().set_format_version(kCatalogFormatVersion);
            catalog.cluster->set_cluster_id(runtime_.random.draw_bits() | 1);
            catalog.cluster->set_next_id(1);
            writer_->put_record(*catalog.cluster);
          }
          leader_ = std::make_unique<Leader>(runtime_, options_, *server_, *writer_,
                                             catalog.cluster->cluster_id());
          return leader_->load_catalog(std::move(catalog));
        });
        if (!loaded) {
          stop_leading();
          report_fatal_error(loaded.error());
          return;
        }
        spdlog::info("manager '{}' is the leader", options_.name);
        server_->set_observer(leader_.get());
      });
}

void Manager::stop_leading() {
  server_->set_observer(nullptr);
  leader_.reset();
  loader_.reset();
  writer_.reset();
}

void Manager::report_fatal_error(const Error& error) {
  runtime_.loop.defer(lifetime_.bind([this, error] { on_fatal_error_(error); }));
}

}  // namespace steadydisk
