#include "salvage/volume_salvage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <set>
#include <utility>

#include "group/layout.h"
#include "posix/partial_file.h"
#include "salvage/group_salvager.h"

namespace steadydisk {
namespace {

class VolumeSalvager {
 public:
  VolumeSalvager(UringEventLoop& loop, Runtime runtime, const proto::VolumeLocation& location,
                 const BlockCipher* cipher, const FileDescriptor& file, std::string path)
      : location_(location),
        cipher_(cipher),
        file_(file),
        path_(std::move(path)),
        pool_(runtime, location.cluster_id()),
        reader_(loop, pool_),
        report_{.inexact_cause = location.inexact_cause()} {
    report_.stripe_size_bytes = layout_.stripe_size_bytes;
  }

  Result<> salvage_group(uint32_t group_index, Callback<uint64_t>& on_progress) {
    const proto::VolumeLocation::Group& group = location_.groups(static_cast<int>(group_index));
    GroupSalvager salvager(reader_, group.id());
    const uint64_t size_bytes = layout_.get_group_size(location_.size_bytes(), group_index);
    Evidence evidence{.lost_positions = probe_members(group, salvager)};
    GroupSalvager origin(reader_, group.origin().id(), location_.origin_snapshot_epoch());
    // Any one member's snapshot is exact, so the silent ones do not matter.
    probe_members(group.origin(), origin);
    const auto block_count = static_cast<BlockNumber>((size_bytes + kBlockSize - 1) / kBlockSize);
    for (BlockNumber first = 0; first < block_count; first += kBlocksPerExtent) {
      const BlockRange extent{first, std::min(kBlocksPerExtent, block_count - first)};
      const Result<IntervalSet> uncertain =
          salvage_extent(group_index, extent, salvager, origin, evidence);
      if (!uncertain) {
        return tl::unexpected(uncertain.error());
      }
      for (const Interval blocks : uncertain->get_intervals()) {
        for (const auto [begin, end] : list_volume_ranges(group_index, blocks)) {
          report_.damaged_bytes.insert({begin, std::min(location_.size_bytes(), end)});
        }
      }
      on_progress(scanned_bytes_ += uint64_t{extent.count} * kBlockSize);
    }
    report_exactness(group_index, size_bytes, salvager, evidence);
    return {};
  }

  SalvageReport take_report() { return std::move(report_); }

 private:
  using MemberPositions = std::map<MemberId, LogPosition>;

  // What a group's members may have held beyond the logs that were read.
  struct Evidence {
    MemberPositions lost_positions;     // Of each member that has answered its probe.
    MemberPositions dropped_positions;  // The last positions of the dropped sources.
  };

  // Returns the lost position of each member that answers.
  MemberPositions probe_members(const proto::VolumeLocation::Group& group,
                                GroupSalvager& salvager) {
    std::vector members(group.members().begin(), group.members().end());
    // Among equal logs, the first one is read.
    std::ranges::stable_partition(
        members, [&](const auto& member) { return !failed_node_ids_.contains(member.node_id()); });
    MemberPositions lost_positions;
    for (const proto::VolumeLocation::Member& member : members) {
      pool_.set_node_address(member.node_id(), member.address());
      if (member.is_down()) {
        continue;
      }
      if (const Result<LogPosition> position =
              salvager.probe_member({member.id(), member.node_id()})) {
        lost_positions[member.id()] = *position;
      }
    }
    return lost_positions;
  }

  // Repeats the extent without each source that stops answering, as one with a hung device does.
  Result<IntervalSet> salvage_extent(uint32_t group_index, BlockRange extent,
                                     GroupSalvager& salvager, GroupSalvager& origin,
                                     Evidence& evidence) {
    IntervalSet written_blocks;
    while (true) {
      Result<IntervalSet> uncertain =
          salvager.salvage_extent(extent, origin, [&](BlockRange blocks, const Buffer& data) {
            written_blocks.insert({blocks.first, blocks.get_end()});
            return write_blocks(group_index, {blocks.first, blocks.get_end()}, data);
          });
      if (uncertain) {
        return uncertain;
      }
      const std::optional<GroupSalvager::Source> dropped = salvager.drop_failed_source();
      const std::optional<GroupSalvager::Source> failed =
          dropped ? dropped : origin.drop_failed_source();
      if (!failed) {
        return uncertain;
      }
      spdlog::warn("{}; continuing with another copy", uncertain.error().message);
      failed_node_ids_.insert(failed->member.node_id);
      if (dropped) {
        evidence.dropped_positions[dropped->member.id] = dropped->last_position;
      }
      // The next source may have no data in these blocks.
      const IntervalSet stale_blocks = std::exchange(written_blocks, {});
      for (const Interval blocks : stale_blocks.get_intervals()) {
        if (Result<> written = write_blocks(group_index, blocks, {}); !written) {
          return tl::unexpected(written.error());
        }
      }
    }
  }

  // `salvager` has only the sources that have answered to the end.
  void report_exactness(uint32_t group_index, uint64_t size_bytes, const GroupSalvager& salvager,
                        const Evidence& evidence) {
    const proto::VolumeLocation::Group& group = location_.groups(static_cast<int>(group_index));
    const GroupSalvager::Source best =
        salvager.get_sources().empty() ? GroupSalvager::Source{} : salvager.get_sources().front();
    // A log contains every committed entry at or below its last position.
    const auto is_above_best = [&](const MemberPositions& positions, MemberId member_id) {
      return positions.contains(member_id) && positions.at(member_id) > best.last_position;
    };
    SalvageReport::InexactGroup inexact{.group_id = group.id(), .size_bytes = size_bytes};
    for (const proto::VolumeLocation::Member& member : group.members()) {
      if (member.id() == best.member.id) {
        inexact.source_node = member.node_name();
      }
      if (!evidence.lost_positions.contains(member.id()) ||
          is_above_best(evidence.dropped_positions, member.id())) {
        inexact.silent_nodes.push_back(member.node_name());
      } else if (is_above_best(evidence.lost_positions, member.id())) {
        inexact.damaged_nodes.push_back(member.node_name());
      }
    }
    // Any two members may have been a quorum.
    if (inexact.silent_nodes.size() + inexact.damaged_nodes.size() >= 2) {
      locate_units(group_index, inexact);
      report_.inexact_groups.push_back(std::move(inexact));
    }
  }

  void locate_units(uint32_t group_index, SalvageReport::InexactGroup& inexact) const {
    const auto get_offset = [&](uint64_t group_offset) {
      const auto block = static_cast<BlockNumber>(group_offset / kBlockSize);
      return layout_.get_volume_block({group_index, block}) * kBlockSize +
             group_offset % kBlockSize;
    };
    inexact.first_offset = get_offset(0);
    inexact.end_offset =
        inexact.size_bytes == 0 ? inexact.first_offset : get_offset(inexact.size_bytes - 1) + 1;
    for (uint64_t offset = 0; offset < std::min<uint64_t>(inexact.size_bytes, kExtentSize);
         offset += layout_.stripe_size_bytes) {
      inexact.unit_offsets.push_back(get_offset(offset));
    }
  }

  std::vector<Interval> list_volume_ranges(uint32_t group_index, Interval blocks) const {
    std::vector<Interval> ranges;
    while (blocks.begin < blocks.end) {
      ranges.push_back(layout_.get_first_volume_range(group_index, blocks));
      blocks.begin += (ranges.back().end - ranges.back().begin) / kBlockSize;
    }
    return ranges;
  }

  // Empty `data` stands for zeros.
  Result<> write_blocks(uint32_t group_index, Interval blocks, Buffer data) const {
    if (data.empty()) {
      data = Buffer::allocate_zeroed((blocks.end - blocks.begin) * kBlockSize);
    }
    size_t data_offset = 0;
    for (const auto [begin, end] : list_volume_ranges(group_index, blocks)) {
      const Buffer stored = data.get_slice(data_offset, end - begin);
      if (Result<> written = write_data(
              begin,
              cipher_ != nullptr ? cipher_->decrypt_blocks(begin / kBlockSize, stored) : stored);
          !written) {
        return written;
      }
      data_offset += end - begin;
    }
    return {};
  }

  Result<> write_data(uint64_t offset, const Buffer& data) const {
    if (lseek(file_.get(), static_cast<off_t>(offset), SEEK_SET) < 0) {
      return make_system_error(errno, "seek in", path_);
    }
    return write_bytes(
        file_, path_,
        data.get_bytes().first(std::min(data.size(), location_.size_bytes() - offset)));
  }

  const proto::VolumeLocation& location_;
  VolumeLayout layout_ = get_layout(location_);
  const BlockCipher* cipher_;
  const FileDescriptor& file_;
  std::string path_;
  NodePool pool_;
  MemberReader reader_;
  SalvageReport report_;
  std::set<NodeId> failed_node_ids_;  // Each read of them may cost another timeout.
  uint64_t scanned_bytes_ = 0;
};

}  // namespace

Result<SalvageReport> salvage_volume(UringEventLoop& loop, Runtime runtime,
                                     const proto::VolumeLocation& location,
                                     const BlockCipher* cipher, const std::string& path,
                                     Callback<uint64_t> on_progress) {
  const Result<PartialFile> file = PartialFile::open_file(path, /*keeps_contents=*/false);
  if (!file) {
    return tl::unexpected(file.error());
  }
  const FileDescriptor& descriptor = file->get_descriptor();
  VolumeSalvager salvager(loop, runtime, location, cipher, descriptor, file->get_partial_path());
  Result<> result;
  if (ftruncate(descriptor.get(), static_cast<off_t>(location.size_bytes())) != 0) {
    result = make_system_error(errno, "resize", file->get_partial_path());
  }
  for (int index = 0; result && index < location.groups_size(); ++index) {
    result = salvager.salvage_group(index, on_progress);
  }
  if (!result) {
    file->remove_partial_path();
  }
  return result.and_then([&] { return file->publish_file(); }).map([&] {
    return salvager.take_report();
  });
}

}  // namespace steadydisk
