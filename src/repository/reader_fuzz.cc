#include "repository/group_commit.h"
#include "repository/image_fixture.h"
#include "repository/memory_store_fake.h"
#include "repository/prune.h"

namespace steadydisk::repository {
namespace {

struct Sample {
  std::vector<Image> images{{}, {1, 2, 0, 3, 4, 5, 0, 0}, {1, 0, 6, 7, 4, 5, 8, 9}};
  MemoryStore store;
  Manifest manifest;  // Of backup 2.
};

// It has every kind of object.
Sample make_sample() {
  Sample sample;
  STEADYDISK_CHECK(write_image(sample.store, make_request({"a", 1}, 0, 8), {}, sample.images[1]));
  BackupRequest request = make_request({"a", 2}, 1, 8);
  request.header.group_commit_id = request.header.snapshot.cut_identity = "g";
  sample.manifest = write_image(sample.store, request, sample.images[1], sample.images[2]).value();
  STEADYDISK_CHECK(commit_group(sample.store, {"g", {{"a", 2}}}));
  STEADYDISK_CHECK(prune_lineage(sample.store, {"a", 3}, {1}, 0));
  return sample;
}

void repair_checksum(std::string& bytes, size_t envelope_offset) {
  const size_t hash_offset = bytes.size() - sizeof(uint64_t);
  const uint64_t hash = compute_string_hash(
      std::string_view(bytes).substr(envelope_offset, hash_offset - envelope_offset));
  std::memcpy(&bytes[hash_offset], &hash, sizeof(hash));
}

// Mutation alone never passes a checksum, so `repairs_checksums` lets it reach the fields.
void change_objects(Sample& sample, Decoder& input, bool repairs_checksums) {
  std::map<std::string, std::string>& objects = sample.store.objects;
  uint8_t object_index = 0;
  uint16_t offset = 0;
  char value = 0;
  for (int change_count = 0; change_count < 4 && input.decode(object_index) &&
                             input.decode(offset) && input.decode(value);
       ++change_count) {
    auto& [key, bytes] = *std::next(objects.begin(), object_index % objects.size());
    if (!repairs_checksums) {
      bytes[offset % bytes.size()] = value;
      bytes.resize(object_index < 224 ? bytes.size() : offset + 1);
      continue;
    }
    const size_t envelope_offset = bytes.size() / kBlockSize * kBlockSize;
    bytes[envelope_offset + offset % (bytes.size() - envelope_offset)] = value;
    repair_checksum(bytes, envelope_offset);
    for (Layer& layer : sample.manifest.layers) {
      for (PackReference& pack : layer) {
        if (pack.get_key("a") == key) {
          pack.index_hash = compute_string_hash(std::string_view(bytes).substr(envelope_offset));
          objects[format_object_key({{"a", 2}})] = encode_manifest(sample.manifest);
        }
      }
    }
  }
}

void run_input(std::span<const std::byte> bytes) {
  static const Sample kSample = make_sample();
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (const std::optional<ObjectName> name = parse_object_key(text)) {
    STEADYDISK_CHECK(format_object_key(*name) == text);
  }
  Sample sample = kSample;
  Decoder input(bytes);
  uint8_t mode = 0;
  const bool repairs_checksums = input.decode(mode) && mode % 4 != 0;
  change_objects(sample, input, repairs_checksums);

  MemoryStore& store = sample.store;
  if (!repairs_checksums) {
    const Result<Image> image = restore_image(store, {"a", 2});
    STEADYDISK_CHECK(image ? *image == sample.images[2]
                           : image.error().code == ErrorCode::kCorruption);
  } else if (mode % 4 == 1) {
    std::ignore = list_backups(store);
  } else if (mode % 4 == 2) {
    // The writer checks the order and the bounds of the runs that compaction reads.
    const Result<Manifest> manifest =
        write_image(store, make_request({"a", 4}, 2, 8), sample.images[2], sample.images[1]);
    STEADYDISK_CHECK(manifest || manifest.error().code != ErrorCode::kInvalidArgument);
  } else if (verify_backup(store, {"a", 2})) {
    std::ignore = prune_lineage(store, {"a", 5}, {}, 0);
    std::ignore = prune_group_commits(store);
    STEADYDISK_CHECK(verify_backup(store, {"a", 2}));
  }
}

}  // namespace
}  // namespace steadydisk::repository

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  steadydisk::repository::run_input(std::as_bytes(std::span(data, size)));
  return 0;
}
