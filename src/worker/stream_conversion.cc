#include "worker/stream_conversion.h"

#include <algorithm>
#include <cstring>
#include <string>

#include "base/check.h"

namespace steadydisk::worker {

repository::SnapshotDescription describe_snapshot(const backup::StreamHeader& header) {
  return {.volume = header.volume,
          .name = header.snapshot,
          .identity = header.identity,
          .cut_identity = header.cut_identity,
          .created_unix_seconds = header.created_unix_seconds,
          .size_bytes = header.size_bytes,
          .layout = header.layout,
          .wrapped_key = header.wrapped_key};
}

backup::StreamHeader make_stream_header(const repository::SnapshotDescription& snapshot) {
  return {.size_bytes = snapshot.size_bytes,
          .volume = snapshot.volume,
          .snapshot = snapshot.name,
          .identity = snapshot.identity,
          .created_unix_seconds = snapshot.created_unix_seconds,
          .cut_identity = snapshot.cut_identity,
          .layout = snapshot.layout,
          .wrapped_key = snapshot.wrapped_key};
}

Result<> convert_record(const backup::StreamRecord& record, repository::RunConsumer consumer) {
  STEADYDISK_CHECK(record.bytes.begin % kBlockSize == 0);
  const Interval blocks{record.bytes.begin / kBlockSize,
                        (record.bytes.end + kBlockSize - 1) / kBlockSize};
  const std::span<const std::byte> bytes = record.data.get_bytes();
  const std::string_view data(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (data.size() % kBlockSize == 0) {
    return consumer({blocks, data});
  }
  std::string padded(data);
  padded.resize((blocks.end - blocks.begin) * kBlockSize);
  return consumer({blocks, padded});
}

backup::StreamRecord convert_run(const repository::BlockRun& run, uint64_t volume_size_bytes) {
  backup::StreamRecord record{
      {run.blocks.begin * kBlockSize, std::min(run.blocks.end * kBlockSize, volume_size_bytes)}};
  if (!run.data.empty()) {
    record.data = Buffer::allocate(record.bytes.end - record.bytes.begin);
    std::memcpy(record.data.data(), run.data.data(), record.data.size());
  }
  return record;
}

}  // namespace steadydisk::worker
