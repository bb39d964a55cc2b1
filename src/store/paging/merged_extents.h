#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "store/paging/page_cache.h"

namespace steadydisk {

// A map whose only extent is the union of `page` and `buffer`, which may be null. It is for scans
// and the analysis of trims, and owns no slot.
std::shared_ptr<const VersionMap> make_merged_extent(const ExtentVersions& page,
                                                     uint32_t extent_number,
                                                     const ExtentVersions* buffer,
                                                     const GroupState& state);

// The last few results of make_merged_extent(). A scan takes 32 steps or more for a dense extent.
class MergedExtentCache {
 public:
  // `page` is loaded. The result may have versions that only an earlier `state` needed.
  std::shared_ptr<const VersionMap> get_merged_extent(const PageHandle& page,
                                                      uint32_t extent_number,
                                                      const ExtentVersions* buffer,
                                                      const GroupState& state);

 private:
  struct Entry {
    std::weak_ptr<CachedPage> page;
    std::vector<std::byte> buffer_image;
    std::shared_ptr<const VersionMap> merged;
  };

  std::deque<Entry> entries_;
};

}  // namespace steadydisk
