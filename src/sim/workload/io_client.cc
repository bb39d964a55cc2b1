#include "sim/workload/io_client.h"

#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr uint64_t kSectorsPerExtent = kExtentSize / kSectorSize;
constexpr double kFreeSpaceTrimProbability = 0.1;  // Among the writes.

Interval round_outward(Interval sectors, uint64_t unit) {
  return {sectors.begin / unit * unit, (sectors.end + unit - 1) / unit * unit};
}

}  // namespace

IoClient::IoClient(const Scenario& scenario, Recorder& recorder, GatewayHost& host,
                   size_t gateway_index)
    : scenario_(scenario),
      recorder_(recorder),
      host_(host),
      gateway_index_(gateway_index),
      random_(host.get_process().get_world().get_random("io_client")) {}

void IoClient::start_burst(size_t request_count) {
  remaining_request_count_ = request_count;
  host_.get_process().post_completion([this] {
    // A client that is stalled, or idle on a snapshot, sometimes reconnects.
    if (remaining_request_count_ > 0 && handle_ != nullptr &&
        random_.draw_chance(handle_->is_snapshot() ? 0.7 : 2 * scenario_.close_probability)) {
      close_handle();
    }
    send_requests();
  });
}

void IoClient::send_requests() {
  while (remaining_request_count_ > 0 && get_pending_count() < scenario_.queue_depth) {
    --remaining_request_count_;
    if (handle_ == nullptr) {
      open_handle();
    }
    if (handle_ != nullptr) {
      send_request();
      if (random_.draw_chance(scenario_.close_probability)) {
        close_handle();
      }
    }
  }
}

void IoClient::open_handle() {
  Gateway& gateway = *host_.get_gateway();
  std::vector<std::string> names = gateway.list_names();
  if (random_.draw_chance(0.6)) {
    std::erase_if(names, [](const std::string& name) { return name.find('@') != name.npos; });
  }
  if (!names.empty()) {
    handle_ = RecordedHandle::open_export(recorder_, gateway, gateway_index_,
                                          draw_element(random_, names));
  }
}

void IoClient::send_request() {
  auto on_done = [this](const Result<>& result) {
    if (!result && random_.draw_chance(0.3)) {
      close_handle();
    }
    send_requests();
  };
  VolumeModel& volume = handle_->get_model();
  // A standby's first write ends the migration, so that is rare.
  if (is_read_only_ || handle_->is_snapshot() ||
      (handle_->is_standby() && random_.draw_chance(0.9)) ||
      !random_.draw_chance(scenario_.write_probability)) {
    if (const auto bases = handle_->list_base_names(); !bases.empty() && random_.draw_chance(0.3)) {
      handle_->set_background();
      handle_->query_changes(draw_element(random_, bases),
                             random_.draw_chance(0.7) ? volume.sectors : draw_sectors(), on_done);
    } else if (random_.draw_chance(0.1)) {
      handle_->query_allocation(draw_sectors(), on_done);
    } else {
      handle_->read(draw_sectors(), on_done);
    }
  } else if (!volume.fill_ranges.empty()) {
    handle_->write(volume.fill_ranges.front(), /*is_zeroes=*/false, on_done);
    volume.fill_ranges.pop_front();
  } else if (scenario_.has_feature(Feature::kFreeSpaceTrims) &&
             random_.draw_chance(kFreeSpaceTrimProbability)) {
    handle_->write(draw_free_sectors(), /*is_zeroes=*/true, on_done);
  } else if (random_.draw_chance(scenario_.zeroes_probability)) {
    handle_->write(draw_trim_sectors(), /*is_zeroes=*/true, on_done);
  } else {
    handle_->write(draw_sectors(), /*is_zeroes=*/false, on_done);
  }
}

Interval IoClient::draw_sectors() {
  const Interval region = draw_element(random_, handle_->get_model().regions);
  if (random_.draw_chance(0.03)) {
    return region;
  }
  // The gateway coalesces queued writes that continue one another within a block.
  const bool is_sequential = region.begin < previous_end_ && previous_end_ < region.end &&
                             previous_end_ % kSectorsPerBlock != 0 && random_.draw_chance(0.5);
  const SectorAddress first =
      is_sequential ? previous_end_ : draw_between(random_, region.begin, region.end - 1);
  const uint64_t max_count = draw_one_of(random_, {1, 4, 8, 16, 16, 32, 128});
  const Interval sectors{first, std::min(region.end, first + draw_between(random_, 1, max_count))};
  if (!is_sequential && !random_.draw_chance(scenario_.unaligned_probability)) {
    return round_outward(sectors, kSectorsPerBlock);
  }
  previous_end_ = sectors.end;
  return sectors;
}

Interval IoClient::draw_trim_sectors() {
  Interval sectors = draw_sectors();
  if (random_.draw_chance(0.15)) {
    sectors = round_outward(sectors, kSectorsPerExtent);
    sectors.end = std::min(sectors.end, handle_->get_model().sectors.end);
  }
  return sectors;
}

// Starts in a region's last block, so that it is never empty, and ends at the next region at the
// latest. Each extent is a log entry, so long ranges are rare.
Interval IoClient::draw_free_sectors() {
  const VolumeModel& volume = handle_->get_model();
  const SectorAddress first = draw_element(random_, volume.regions).end - kSectorsPerBlock;
  const uint64_t max_extent_count = random_.draw_chance(0.02) ? 256 : 4;
  SectorAddress end = std::min(
      volume.sectors.end,
      first + draw_between(random_, 1, max_extent_count * kBlocksPerExtent) * kSectorsPerBlock);
  for (const Interval region : volume.regions) {
    end = region.begin > first ? std::min(end, region.begin) : end;
  }
  return {first, end};
}

}  // namespace steadydisk::sim
