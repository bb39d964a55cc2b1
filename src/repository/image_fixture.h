#pragma once

#include <cstring>
#include <vector>

#include "base/check.h"
#include "repository/backup_reader.h"
#include "repository/backup_writer.h"

namespace steadydisk::repository {

inline Result<Manifest> write_backup(ObjectStore& store, const BackupRequest& request,
                                     BlockSource& source) {
  return write_backup(store, request,
                      [&](RunConsumer consumer) { return consume_runs(source, consumer); });
}

// A volume's contents. Each block repeats its value.
using Image = std::vector<uint32_t>;

inline std::string make_block(uint32_t value) {
  std::string block(reinterpret_cast<const char*>(&value), sizeof(value));
  while (block.size() < kBlockSize) {
    block += block;
  }
  return block;
}

// The blocks in which `image` differs from `base`. Zeros appear both as data and as empty runs.
class ImageSource final : public BlockSource {
 public:
  ImageSource(Image base, Image image) : base_(std::move(base)), image_(std::move(image)) {
    base_.resize(image_.size());
  }

  Result<std::optional<BlockRun>> read_run() override {
    while (block_ < image_.size() && image_[block_] == base_[block_]) {
      ++block_;
    }
    if (block_ == image_.size()) {
      return std::nullopt;
    }
    const uint64_t begin = block_;
    data_.clear();
    if (image_[begin] == 0) {
      while (block_ < image_.size() && image_[block_] == 0) {
        ++block_;
      }
    } else {
      while (block_ < image_.size() && image_[block_] != base_[block_]) {
        data_ += make_block(image_[block_++]);
      }
    }
    return BlockRun{{begin, block_}, data_};
  }

 private:
  Image base_;
  Image image_;
  uint64_t block_ = 0;
  std::string data_;
};

inline BackupRequest make_request(const JobId& id, uint64_t base_job_number, uint64_t block_count) {
  return {.header = {.id = id,
                     .snapshot = {.volume = "disk",
                                  .name = "snapshot",
                                  .identity = std::to_string(id.number),
                                  .size_bytes = block_count * kBlockSize},
                     .base_identity = base_job_number == 0 ? "" : std::to_string(base_job_number)},
          .base_job_number = base_job_number,
          .max_pack_entry_count = 4};
}

inline Result<Manifest> write_image(ObjectStore& store, const BackupRequest& request,
                                    const Image& base, const Image& image) {
  ImageSource source(base, image);
  return write_backup(store, request, source);
}

inline Result<Image> apply_runs(BlockSource& source, Image image) {
  const auto apply_run = [&](const BlockRun& run) {
    for (uint64_t block = run.blocks.begin; block < run.blocks.end; ++block) {
      image.at(block) = 0;
      if (!run.data.empty()) {
        const auto data = run.data.substr((block - run.blocks.begin) * kBlockSize, kBlockSize);
        std::memcpy(&image[block], data.data(), sizeof(uint32_t));
        STEADYDISK_CHECK(data == make_block(image[block]));
      }
    }
    return Result<>();
  };
  return consume_runs(source, apply_run).map([&] { return image; });
}

inline Result<Image> restore_image(ObjectStore& store, const JobId& id) {
  return BackupReader::open_backup(store, id).and_then([](const BackupReader& reader) {
    const uint64_t block_count = reader.get_manifest().header.snapshot.get_block_count();
    return apply_runs(*reader.read_contents({0, block_count}), Image(block_count));
  });
}

}  // namespace steadydisk::repository
