#pragma once

#include <optional>

#include "backup/direct_client.h"
#include "backup/stream_format.h"
#include "encryption/block_cipher.h"

namespace steadydisk::backup {

proto::WrappedKey get_stream_key(const StreamHeader& header);

// Fails unless the cluster can unwrap the stream's key, if there is one. Blocks.
Result<> check_stream_key(DirectClient& client, const StreamHeader& header);

// Converts a stream's records to what a volume stores. By default it changes nothing.
class StreamCipher {
 public:
  // For the volume of `client`. It asks for plaintext keys only if the two keys differ. Blocks.
  Result<> load_keys(DirectClient& client, const StreamHeader& header);
  Result<StreamRecord> convert_record(const StreamRecord& record) const;

 private:
  uint64_t size_bytes_ = 0;
  std::optional<BlockCipher> stream_cipher_;
  std::optional<BlockCipher> volume_cipher_;
};

}  // namespace steadydisk::backup
