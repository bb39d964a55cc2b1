#pragma once

#include <optional>
#include <string>

namespace steadydisk::sim {

// The result of a check: the description of a broken promise, or none.
using Violation = std::optional<std::string>;

// Keeps the first violation that any part of a run reports.
class ViolationLog {
 public:
  void report(Violation violation) {
    if (!first_) {
      first_ = std::move(violation);
    }
  }
  const Violation& get_first() const { return first_; }

 private:
  Violation first_;
};

}  // namespace steadydisk::sim
