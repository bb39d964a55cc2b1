#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <cstdio>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/interval_set.h"
#include "base/result.h"
#include "base/version.h"
#include "group/layout.h"

// The backup stream, which docs/operations/export.md specifies. All methods block. The files stay
// the caller's.
namespace steadydisk::backup {

// From this cluster version on, streams have version 2, which release 0.2.1 cannot read.
inline constexpr FormatVersion kSnapshotTimeVersion = 4;
inline constexpr uint64_t kMaxRecordBytes = 1 << 20;

struct StreamHeader {
  uint64_t size_bytes = 0;
  std::string volume;
  std::string snapshot;
  std::string identity;
  // Both are empty in a full stream.
  std::string base_snapshot;
  std::string base_identity;
  uint64_t created_unix_seconds = 0;  // Of the snapshot. Zero exactly in a stream of version 1.
  std::string cut_identity;           // Empty if unknown.
  VolumeLayout layout;  // If it has a key, the records are whole blocks of ciphertext.
  std::string wrapped_key;

  STEADYDISK_FIELDS(size_bytes, volume, snapshot, identity, base_snapshot, base_identity)
  STEADYDISK_FIELDS_SINCE(kSnapshotTimeVersion, created_unix_seconds, cut_identity, layout,
                          wrapped_key)
  bool operator==(const StreamHeader&) const = default;
  bool is_full() const { return base_identity.empty(); }
};

struct StreamRecord {
  Interval bytes;  // Of the volume.
  Buffer data;     // Empty for a range of zeros.
};

using RecordVisitor = absl::FunctionRef<Result<>(const StreamRecord&)>;

// The state after a prefix of a stream that ends with a whole record.
struct StreamPosition {
  uint64_t stream_bytes = 0;
  uint64_t hash = 0;
  uint64_t volume_offset = 0;  // The end of the last record.
  uint64_t data_bytes = 0;
  uint64_t zero_bytes = 0;
};

struct StreamSummary {
  StreamHeader header;
  StreamPosition end;
  uint64_t resumed_offset = 0;  // An earlier attempt had transferred the volume's bytes below it.
};

class StreamWriter {
 public:
  // With a `position`, it continues a stream of which `file` has that prefix.
  explicit StreamWriter(std::FILE* file, StreamPosition position = {})
      : file_(file), position_(position) {}

  Result<> write_header(const StreamHeader& header);
  // Records ascend, are sector-aligned and have at most kMaxRecordBytes of data.
  Result<> write_record(const StreamRecord& record);
  // Also flushes the file's buffer.
  Result<> write_end();
  const StreamPosition& get_position() const { return position_; }

 private:
  Result<> write_frame(uint32_t kind, uint64_t offset, uint64_t size,
                       std::span<const std::byte> payload);
  Result<> write_bytes(std::span<const std::byte> bytes);

  std::FILE* file_;
  StreamPosition position_;
};

// Safe on arbitrary input, and returns nothing that it has not verified. Fails with kCorruption if
// the stream is damaged or truncated, and otherwise with kUnsupportedVersion or kIoError.
class StreamReader {
 public:
  explicit StreamReader(std::FILE* file) : file_(file) {}

  Result<StreamHeader> read_header();
  // None at the end of the stream, which must be the end of the file.
  Result<std::optional<StreamRecord>> read_record();
  // After the header or the last record that was returned.
  const StreamPosition& get_position() const { return position_; }

 private:
  struct Frame;

  Result<Frame> read_frame();
  Result<> read_bytes(std::span<std::byte> bytes);
  tl::unexpected<Error> make_damage_error(std::string_view cause) const;

  std::FILE* file_;
  uint64_t size_bytes_ = 0;
  uint64_t alignment_bytes_ = 1;  // Of the records.
  StreamPosition position_;
};

}  // namespace steadydisk::backup
