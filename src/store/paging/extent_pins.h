#pragma once

#include <memory>
#include <set>

#include "group/types.h"

namespace steadydisk {

struct ExtentKey {
  MemberId member_id = 0;
  uint32_t extent_number = 0;

  auto operator<=>(const ExtentKey&) const = default;
};

// The extents for which no flush may commit. A pin can precede a store's first page.
class ExtentPins {
 public:
  // The result may outlive this object.
  [[nodiscard]] std::shared_ptr<void> pin_extent(ExtentKey key) {
    return {keys_.get(), [keys = keys_, entry = keys_->insert(key)](void*) { keys->erase(entry); }};
  }
  bool contains(ExtentKey key) const { return keys_->contains(key); }

 private:
  std::shared_ptr<std::multiset<ExtentKey>> keys_ = std::make_shared<std::multiset<ExtentKey>>();
};

}  // namespace steadydisk
