#include "bench/load/load_generator.h"

#include <algorithm>

#include "bench/load/nbd_transport.h"
#include "bench/load/vhost_user_transport.h"

namespace steadydisk::bench {

LoadGenerator::LoadGenerator(uint32_t thread_count, uint64_t seed)
    : shared_worker_count_(thread_count),
      traffic_random_(seed),
      data_random_(std::random_device()()) {
  for (uint32_t index = 0; index < thread_count; ++index) {
    workers_.push_back(std::make_unique<Worker>());
  }
}

Result<uint32_t> LoadGenerator::add_disk(const std::string& uri, const DiskOptions& options) {
  auto transport =
      uri.starts_with(kVhostUserScheme) ? connect_vhost_user_uri(uri) : connect_nbd_uri(uri);
  if (!transport) {
    return tl::unexpected(transport.error());
  }
  const uint64_t size_bytes = std::min(
      options.stripes.get_disk_size((*transport)->get_size_bytes()), options.maximum_size_bytes);
  if (size_bytes < options.minimum_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "uri={} has size_bytes={}, expected at least {}",
                      uri, size_bytes, options.minimum_size_bytes);
  }
  std::shared_ptr<DiskModel> model;
  std::optional<VersionBounds> snapshot_bounds;
  const uint64_t disk_key = data_random_.draw_bits();
  if (options.write_log_directory.empty()) {
    model = std::make_shared<DiskModel>(disk_key, size_bytes, options.unit_bytes, options.stripes);
  } else {
    auto log = WriteLog::open_file(
        options.write_log_directory / fmt::format("disk-{}", get_disk_count()),
        {.disk_key = disk_key, .size_bytes = size_bytes, .unit_bytes = options.unit_bytes});
    if (!log) {
      return tl::unexpected(log.error());
    }
    model = std::make_shared<DiskModel>(std::move(*log), options.stripes);
    if (const auto& interval = options.snapshot_interval) {
      snapshot_bounds = model->compute_snapshot_bounds(interval->first, interval->second);
    }
  }
  Worker& worker = options.has_dedicated_thread
                       ? *workers_.emplace_back(std::make_unique<Worker>())
                       : *workers_[get_disk_count() % shared_worker_count_];
  return assign_disk(worker, std::move(*transport), std::move(model), std::move(snapshot_bounds));
}

bool LoadGenerator::is_fully_written(DiskRange range) {
  for (uint32_t position = 0; position < range.count; ++position) {
    if (!get_model(range.first_index + position)->is_fully_written()) {
      return false;
    }
  }
  return true;
}

VersionBounds LoadGenerator::begin_snapshot(uint32_t disk_index) {
  const auto model = get_model(disk_index);
  VersionBounds bounds;
  disk_workers_[disk_index]->run_task(
      [&] { bounds = model->capture_bounds(0, model->get_size_bytes()); });
  return bounds;
}

void LoadGenerator::end_snapshot(uint32_t disk_index, VersionBounds& bounds) {
  const auto model = get_model(disk_index);
  disk_workers_[disk_index]->run_task([&] { bounds.ceiling = model->get_last_version(); });
}

Result<uint32_t> LoadGenerator::add_snapshot(const std::string& uri, uint32_t disk_index,
                                             VersionBounds bounds) {
  return connect_nbd_uri(uri).map([&](std::unique_ptr<DiskTransport> transport) {
    return assign_disk(*disk_workers_[disk_index], std::move(transport), get_model(disk_index),
                       std::move(bounds));
  });
}

std::shared_ptr<DiskModel> LoadGenerator::get_model(uint32_t disk_index) {
  // Safe outside a task: the map changes only while this thread waits in run_task().
  return disk_workers_[disk_index]->get_disks().at(disk_index).get_model();
}

uint32_t LoadGenerator::assign_disk(Worker& worker, std::unique_ptr<DiskTransport> transport,
                                    std::shared_ptr<DiskModel> model,
                                    std::optional<VersionBounds> snapshot_bounds) {
  const uint32_t index = get_disk_count();
  worker.run_task([&] {
    worker.get_disks().try_emplace(index, worker.get_context(), index, std::move(transport),
                                   std::move(model), std::move(snapshot_bounds));
  });
  disk_workers_.push_back(&worker);
  return index;
}

std::shared_ptr<TrafficState> LoadGenerator::start_traffic(const TrafficPattern& pattern,
                                                           DiskRange range) {
  auto state = std::make_shared<TrafficState>();
  for (const auto& worker : workers_) {
    worker->run_task(
        [&] { worker->start_traffic(pattern, range, traffic_random_.draw_bits(), state); });
  }
  return state;
}

Activity LoadGenerator::poll_activity() {
  Activity total;
  for (const auto& worker : workers_) {
    worker->run_task([&] {
      Activity& activity = worker->get_context().recording.activity;
      total.request_count += activity.request_count;
      total.transferred_bytes += activity.transferred_bytes;
      total.write_latencies.merge(activity.write_latencies);
      total.is_connection_lost |= activity.is_connection_lost;
      activity = {};
      for (const auto& [index, disk] : worker->get_disks()) {
        total.oldest_pending_time =
            std::min(total.oldest_pending_time, disk.get_oldest_pending_time());
      }
    });
  }
  return total;
}

LoadResult LoadGenerator::finish_load() {
  size_t sample_count = 0;
  for (const auto& worker : workers_) {
    worker->run_task([&] {
      for (auto& [index, disk] : worker->get_disks()) {
        disk.abandon_requests();
      }
      sample_count += worker->get_context().recording.samples.size();
      worker->stop_loop();
    });
  }
  LoadResult result;
  result.samples.reserve(sample_count);
  for (auto& worker : workers_) {
    const Recording& recording = worker->get_context().recording;
    result.samples.insert(result.samples.end(), recording.samples.begin(), recording.samples.end());
    result.correctness.merge(recording.correctness);
    worker.reset();
  }
  workers_.clear();
  std::ranges::sort(result.samples, {}, &Sample::intended_time);
  return result;
}

}  // namespace steadydisk::bench
