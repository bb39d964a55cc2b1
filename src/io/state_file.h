#pragma once

#include <string>

#include "base/callback.h"
#include "base/result.h"

namespace steadydisk {

// A small file that is replaced atomically.
class StateFile {
 public:
  virtual ~StateFile() = default;

  // Blocks, so call it only at start-up. Returns an empty string if nothing was ever saved, and
  // kCorruption if the contents fail their checksum.
  virtual Result<std::string> load() = 0;
  // Calls `on_done` once `contents` is durable. Saves take effect in call order.
  virtual void save(std::string contents, Callback<Result<>> on_done) = 0;
};

}  // namespace steadydisk
