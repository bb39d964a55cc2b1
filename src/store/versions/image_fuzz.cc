#include "base/check.h"
#include "store/versions/store_state.h"

namespace steadydisk {
namespace {

constexpr MemberId kMemberId = 1;

// Few random bytes are a valid change of an existing replica, so the input supplies only the
// variable fields of the records that hold block versions.
bool decode_change(Decoder& decoder, Change& change) {
  uint8_t type = 0;
  std::vector<uint64_t> words;
  if (!decoder.decode(type)) {
    return false;
  }
  words.resize(2 + type / 4 % 8);
  if (!std::ranges::all_of(words, [&](uint64_t& word) { return decoder.decode(word); })) {
    return false;
  }
  const auto first = static_cast<uint32_t>(words[0] % kBlocksPerExtent);
  const BlockRange blocks{first,
                          static_cast<uint32_t>(1 + (words[0] >> 16) % (kBlocksPerExtent - first))};
  const std::array<Change, 4> changes{
      change::DefineThinExtents{kMemberId, words}, change::AddRetainedTrims{kMemberId, 0, words},
      change::MergeVersions{
          kMemberId, false, {{blocks, {1 + words[1] % 256}}}, kSparseFormatVersion},
      change::ReclaimVersions{kMemberId, blocks}};
  change = changes[type % 4];
  return true;
}

// The records must be refused, or yield a state whose image is within its account and replays.
void apply_input(std::span<const std::byte> input) {
  GroupState group;
  for (SnapshotEpoch epoch = 1; epoch <= 16; ++epoch) {
    group.snapshots.push_back({{epoch, epoch + 1}, 8 * epoch});
  }
  StoreState state;
  state.set_format_version(kSparseFormatVersion);
  std::vector<Slot> released_slots;
  Change change = change::DefineReplica{kMemberId, 1, group};
  Decoder decoder(input);
  do {
    if (!state.apply_change(change, released_slots)) {
      return;
    }
  } while (decode_change(decoder, change));

  const std::vector<std::byte> image = state.encode_pass();
  StoreState copy;
  copy.set_format_version(kSparseFormatVersion);
  STEADYDISK_CHECK(image.size() <= state.get_image_bytes() && copy.replay_changes(image) &&
                       copy.encode_pass() == image,
                   "image_bytes={} accounted_bytes={}", image.size(), state.get_image_bytes());
}

}  // namespace
}  // namespace steadydisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  steadydisk::apply_input(std::as_bytes(std::span(data, size)));
  return 0;
}
