#include "repository/layer_reader.h"

#include <algorithm>

#include "repository/format/envelope.h"

namespace steadydisk::repository {
namespace {

// Newer layers fragment an older one. A window avoids one request for each fragment.
constexpr uint64_t kWindowBlockCount = 1024;

// The first of the ascending `elements` that ends after `blocks.begin`, if it contains that block.
// Otherwise null, and `blocks` is shortened to end before that element.
template <typename T>
const T* find_element(const std::vector<T>& elements, Interval& blocks) {
  const auto element = std::ranges::partition_point(
      elements, [&](const T& candidate) { return candidate.blocks.end <= blocks.begin; });
  if (element == elements.end()) {
    return nullptr;
  }
  if (element->blocks.begin > blocks.begin) {
    blocks.end = std::min(blocks.end, element->blocks.begin);
    return nullptr;
  }
  return &*element;
}

// Callers record damage permanently, so one faulty reply must not show any.
template <typename Read>
auto retry_after_error(ErrorCode code, const Read& read) {
  auto result = read();
  if (!result && result.error().code == code) {
    result = read();
  }
  return result;
}

}  // namespace

LayerReader::LayerReader(const Lineage& lineage, uint64_t job_number, std::span<const Layer> layers,
                         Interval blocks)
    : lineage_(lineage), job_number_(job_number), remaining_blocks_(blocks) {
  for (size_t index = layers.size(); index > 0; --index) {
    cursors_.push_back({.layer = &layers[index - 1]});
  }
}

Result<std::optional<BlockRun>> LayerReader::read_run() {
  while (remaining_blocks_.begin < remaining_blocks_.end) {
    const Result<Segment> segment = find_segment(remaining_blocks_);
    if (!segment) {
      return tl::unexpected(segment.error());
    }
    if (segment->extent == nullptr) {
      remaining_blocks_.begin = segment->blocks.end;
      continue;
    }
    const Result<BlockRun> run =
        segment->extent->is_zero
            ? BlockRun{segment->blocks}
            : retry_after_error(ErrorCode::kCorruption, [&] { return read_data(*segment); });
    if (!run) {
      return tl::unexpected(run.error());
    }
    remaining_blocks_.begin = run->blocks.end;
    return *run;
  }
  return std::nullopt;
}

Result<uint64_t> LayerReader::count_data_bytes(Interval blocks) {
  uint64_t data_bytes = 0;
  for (uint64_t next_block = blocks.begin;;) {
    const Result<std::optional<Interval>> data = find_data({next_block, blocks.end});
    if (!data || !*data) {
      return data.map([&](const auto&) { return data_bytes; });
    }
    data_bytes += ((*data)->end - (*data)->begin) * kBlockSize;
    next_block = (*data)->end;
  }
}

Result<std::optional<Interval>> LayerReader::find_data(Interval blocks) {
  while (blocks.begin < blocks.end) {
    const Result<Segment> segment = find_segment(blocks);
    if (!segment) {
      return tl::unexpected(segment.error());
    }
    if (segment->extent != nullptr && !segment->extent->is_zero) {
      return segment->blocks;
    }
    blocks.begin = segment->blocks.end;
  }
  return std::nullopt;
}

Result<LayerReader::Segment> LayerReader::find_segment(Interval blocks) {
  for (Cursor& cursor : cursors_) {
    const PackReference* pack = find_element(*cursor.layer, blocks);
    if (pack == nullptr) {
      continue;
    }
    if (const Result<> loaded =
            retry_after_error(ErrorCode::kCorruption, [&] { return load_index(cursor, *pack); });
        !loaded) {
      return tl::unexpected(loaded.error());
    }
    if (const PackExtent* extent = find_element(cursor.index.extents, blocks)) {
      return Segment{{blocks.begin, std::min(blocks.end, extent->blocks.end)}, &cursor, extent};
    }
  }
  return Segment{blocks};
}

Result<> LayerReader::load_index(Cursor& cursor, const PackReference& pack) {
  if (cursor.pack == &pack) {
    return {};
  }
  return read_pack(pack, {pack.get_index_offset(), pack.get_size_bytes()})
      .and_then([&](const std::string& bytes) {
        return decode_pack_index(lineage_.get_name(), pack, bytes);
      })
      .map([&](PackIndex&& index) {
        cursor = {cursor.layer, &pack, std::move(index)};
      });
}

Result<BlockRun> LayerReader::read_data(const Segment& segment) {
  Cursor& cursor = *segment.cursor;
  const uint64_t first_block = segment.blocks.begin;
  const uint64_t data_index =
      segment.extent->data_index + (first_block - segment.extent->blocks.begin);
  if (data_index >= cursor.window_blocks.end) {
    const uint64_t end =
        data_index + std::min({kWindowBlockCount, cursor.pack->data_block_count - data_index,
                               remaining_blocks_.end - first_block});
    Result<std::string> window =
        read_pack(*cursor.pack, {data_index * kBlockSize, end * kBlockSize});
    if (!window) {
      return tl::unexpected(window.error());
    }
    cursor.window = std::move(*window);
    cursor.window_blocks = {data_index, end};
  }
  const uint64_t block_count =
      std::min(segment.blocks.end - first_block, cursor.window_blocks.end - data_index);
  const std::string_view data =
      std::string_view(cursor.window)
          .substr((data_index - cursor.window_blocks.begin) * kBlockSize, block_count * kBlockSize);
  for (uint64_t index = 0; index < block_count; ++index) {
    if (compute_string_hash(data.substr(index * kBlockSize, kBlockSize)) !=
        cursor.index.block_hashes[data_index + index]) {
      cursor.window_blocks = {};  // The next call reads the blocks again.
      return make_error(ErrorCode::kCorruption,
                        "{} is corrupt: the checksum of the block at volume_offset={} is wrong",
                        cursor.pack->get_key(lineage_.get_name()),
                        (first_block + index) * kBlockSize);
    }
  }
  return BlockRun{{first_block, first_block + block_count}, data};
}

Result<std::string> LayerReader::read_pack(const PackReference& pack, Interval bytes) {
  const ObjectId& id = lineage_.get_pack_id(pack);
  const auto read_bytes = [&] { return lineage_.get_store().get_object(id, bytes); };
  return retry_after_error(ErrorCode::kNotFound, read_bytes).map_error([&](const Error& error) {
    return lineage_.diagnose_read_error(job_number_, id.key, error);
  });
}

}  // namespace steadydisk::repository
