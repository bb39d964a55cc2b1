#pragma once

#include "backup/stream_format.h"
#include "repository/block_source.h"
#include "repository/format/manifest.h"

// Connects the repository, which counts blocks, to export and import, which count bytes.
namespace steadydisk::worker {

repository::SnapshotDescription describe_snapshot(const backup::StreamHeader& header);
// Of a full stream.
backup::StreamHeader make_stream_header(const repository::SnapshotDescription& snapshot);

// `record` starts at a block, and ends at one or at the volume's end.
Result<> convert_record(const backup::StreamRecord& record, repository::RunConsumer consumer);
backup::StreamRecord convert_run(const repository::BlockRun& run, uint64_t volume_size_bytes);

}  // namespace steadydisk::worker
