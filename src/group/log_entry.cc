#include "group/log_entry.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/callback.h"

namespace steadydisk {
namespace {

bool is_valid_mutation(const Mutation& mutation) {
  if (std::bit_width(mutation.uncorrectable_mask) > mutation.checksums.size() ||
      (mutation.doubt && mutation.kind != Mutation::Kind::kEmpty &&
       (mutation.kind != Mutation::Kind::kWrite ||
        std::cmp_not_equal(std::popcount(mutation.uncorrectable_mask), mutation.blocks.count)))) {
    return false;
  }
  if (mutation.doubt && !mutation.doubt->previous_indexes.empty() &&
      mutation.doubt->previous_indexes.size() != mutation.blocks.count) {
    return false;
  }
  switch (mutation.kind) {
    case Mutation::Kind::kWrite:
      return mutation.blocks.is_valid(kMaxTransferBlocks) &&
             mutation.data.size() == size_t{mutation.blocks.count} * kBlockSize &&
             mutation.checksums == compute_block_checksums(mutation.data);
    case Mutation::Kind::kTrim:
      return (mutation.blocks.is_valid(kBlocksPerExtent) || mutation.is_wide_trim()) &&
             mutation.data.empty() && mutation.checksums.empty();
    case Mutation::Kind::kEmpty:
      return mutation.data.empty() && mutation.checksums.empty();
  }
  return false;
}

}  // namespace

bool Doubt::names_voter(MemberId member_id) const {
  return std::ranges::count(silent_voter_ids, member_id) > 0;
}

void Doubt::record_lost_copy(FormatVersion cluster_version) {
  if (cluster_version >= 4) {
    has_lost_copy_flag = true;
  } else if (!has_lost_copy()) {
    silent_voter_ids.push_back(kVersion2LostCopyId);
  }
}

ChecksumList compute_block_checksums(const Buffer& data) {
  ChecksumList checksums;
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    checksums.push_back(compute_checksum(data.get_bytes().subspan(offset, kBlockSize)));
  }
  return checksums;
}

bool is_valid_operation(const Operation& operation) {
  return std::visit(
      Overloaded{[](const Mutation& mutation) { return is_valid_mutation(mutation); },
                 [](const SnapshotUpdate& update) { return update.live_epochs.is_valid(); },
                 [](const Membership& membership) { return membership.is_valid(); },
                 [](const auto&) { return true; }},
      operation);
}

}  // namespace steadydisk
