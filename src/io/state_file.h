#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/result.h"

namespace steadydisk {

// A small file that is replaced atomically.
class StateFile {
 public:
  // Contents that are shared with the caller, and so are not copied on its thread.
  using Parts = std::vector<std::shared_ptr<const std::string>>;

  virtual ~StateFile() = default;

  // Blocks, so call it only at start-up. Returns an empty string if nothing was ever saved, and
  // kCorruption if the contents fail their checksum.
  virtual Result<std::string> load() = 0;
  // Calls `on_done` once `contents` is durable. Saves take effect in call order.
  virtual void save_parts(Parts contents, Callback<Result<>> on_done) = 0;
  void save(std::string contents, Callback<Result<>> on_done) {
    save_parts({std::make_shared<const std::string>(std::move(contents))}, std::move(on_done));
  }

 protected:
  static std::string join_parts(const Parts& parts) {
    std::string contents;
    for (const auto& part : parts) {
      contents += *part;
    }
    return contents;
  }
};

}  // namespace steadydisk
