#include "salvage/volume_salvage.h"

#include <cerrno>
#include <map>
#include <tuple>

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
    probe_members(group, salvager, get_offset({group_index, 0}), size_bytes);
    GroupSalvager origin = probe_origin(group.origin());
    const auto block_count = static_cast<BlockNumber>((size_bytes + kBlockSize - 1) / kBlockSize);
    for (BlockNumber first = 0; first < block_count; first += kBlocksPerExtent) {
      const BlockRange extent{first, std::min(kBlocksPerExtent, block_count - first)};
      const Result<IntervalSet> uncertain =
          salvager.salvage_extent(extent, origin, [&](BlockRange blocks, const Buffer& data) {
            return write_blocks(
                group_index, {blocks.first, blocks.get_end()},
                data.empty() ? Buffer::allocate_zeroed(size_t{blocks.count} * kBlockSize) : data);
          });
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
    return {};
  }

  SalvageReport take_report() { return std::move(report_); }

 private:
  uint64_t get_offset(BlockLocation location) const {
    return layout_.get_volume_block(location) * kBlockSize;
  }

  void probe_members(const proto::VolumeLocation::Group& group, GroupSalvager& salvager,
                     uint64_t first_offset, uint64_t size_bytes) {
    SalvageReport::InexactGroup inexact{group.id(), first_offset, size_bytes};
    std::map<MemberId, std::string> node_names;
    std::map<MemberId, LogPosition> lost_positions;
    for (const proto::VolumeLocation::Member& member : group.members()) {
      node_names[member.id()] = member.node_name();
      pool_.set_node_address(member.node_id(), member.address());
      if (member.is_down() ||
          !salvager.probe_member({member.id(), member.node_id()}).map([&](LogPosition position) {
            lost_positions[member.id()] = position;
          })) {
        inexact.silent_nodes.push_back(member.node_name());
      }
    }
    LogPosition best_position;
    if (!salvager.get_sources().empty()) {
      inexact.source_node = node_names[salvager.get_sources().front().member.id];
      best_position = salvager.get_sources().front().last_position;
    }
    // A log contains every committed entry at or below its last position.
    for (const auto& [member_id, lost_position] : lost_positions) {
      if (lost_position > best_position) {
        inexact.damaged_nodes.push_back(node_names[member_id]);
      }
    }
    // Any two members may have been a quorum.
    if (inexact.silent_nodes.size() + inexact.damaged_nodes.size() >= 2) {
      report_.inexact_groups.push_back(std::move(inexact));
    }
  }

  // Any one member's snapshot is exact, so the silent ones do not matter.
  GroupSalvager probe_origin(const proto::VolumeLocation::Group& group) {
    GroupSalvager origin(reader_, group.id(), location_.origin_snapshot_epoch());
    for (const proto::VolumeLocation::Member& member : group.members()) {
      pool_.set_node_address(member.node_id(), member.address());
      if (!member.is_down()) {
        std::ignore = origin.probe_member({member.id(), member.node_id()});
      }
    }
    return origin;
  }

  std::vector<Interval> list_volume_ranges(uint32_t group_index, Interval blocks) const {
    std::vector<Interval> ranges;
    while (blocks.begin < blocks.end) {
      ranges.push_back(layout_.get_first_volume_range(group_index, blocks));
      blocks.begin += (ranges.back().end - ranges.back().begin) / kBlockSize;
    }
    return ranges;
  }

  Result<> write_blocks(uint32_t group_index, Interval blocks, const Buffer& data) const {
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
