#pragma once

#include <list>
#include <memory>
#include <vector>

#include "store/paging/address_table.h"
#include "store/paging/page_area.h"

namespace steadydisk {

// What is in memory of one map page. A holder keeps it from being evicted, and its blocks from
// being reused, even after the page has been replaced.
class CachedPage {
 public:
  explicit CachedPage(const MapPage& page) : descriptor_(page.descriptor), owner_(&page) {}

  const PageDescriptor& get_descriptor() const { return descriptor_; }
  // Null unless the page is loaded.
  const ExtentVersions* get_versions() const { return versions_.get(); }
  // Only a page that is not loaded can have one.
  const AddressTable* get_addresses() const { return addresses_ ? &*addresses_ : nullptr; }
  bool is_current() const { return owner_ != nullptr; }
  void record_use() { is_used_ = true; }

 private:
  friend class PageCache;
  using List = std::list<std::shared_ptr<CachedPage>>;
  using Waiters = std::vector<Callback<const Result<>&>>;

  std::unique_ptr<const ExtentVersions> versions_;
  std::optional<AddressTable> addresses_;
  bool is_used_ = false;  // Since the eviction last passed it.
  uint8_t tier_index_ = 0;
  uint32_t charged_bytes_ = 0;
  const PageDescriptor descriptor_;
  const MapPage* owner_;  // Null once the page has been replaced.
  List::iterator list_entry_;
  // The read in progress owns them, because they can hold this page.
  std::weak_ptr<Waiters> waiters_;
};

using PageHandle = std::shared_ptr<CachedPage>;

// Keeps pages in memory, up to a size. When they do not all fit, it first reduces loaded pages to
// their address tables, then drops the tables' checksums, and only then the tables. Each of these
// tiers evicts by the clock algorithm.
class PageCache {
 public:
  explicit PageCache(PageArea& area) : area_(area) {}

  // Pages with a holder may exceed it. Each call evicts a bounded number of pages.
  void set_capacity(uint64_t capacity_bytes);
  uint64_t get_used_bytes() const {
    return tiers_[kLoaded].bytes + tiers_[kCompact].bytes + tiers_[kMinimal].bytes;
  }
  // True if loading another page displaces no address table.
  bool has_free_space() const { return tiers_[kMinimal].bytes < get_table_capacity() / 16 * 15; }
  uint64_t get_load_count() const { return load_count_; }
  uint64_t get_damaged_page_count() const { return damaged_page_count_; }

  // Starts no read.
  PageHandle get_handle(const MapPage& page);
  // Reads the page, which is not loaded. Callbacks run in call order, and never inside the call. A
  // failure sets MapPage::is_damaged, and a success resets it.
  void load_page(const PageHandle& page, IoClass io_class, Callback<const Result<>&> on_done);
  // For a page that has just been written.
  void insert_page(const MapPage& page, ExtentVersions versions);
  // Call before `page` is replaced. The result expires with its last holder.
  std::weak_ptr<CachedPage> detach_page(const MapPage& page);

 private:
  enum TierIndex : uint8_t { kLoaded, kCompact, kMinimal, kTierCount };
  struct Tier {
    CachedPage::List pages;  // The front is the next to be evicted.
    uint64_t bytes = 0;
  };

  uint64_t get_table_capacity() const;
  TierIndex choose_evicted_tier() const;
  void finish_load(const PageHandle& page, Result<ExtentVersions> versions);
  void set_damaged(const MapPage& page, bool is_damaged);
  // Moves `page` to the back of a tier, and charges its current size.
  void move_page(CachedPage& page, TierIndex tier_index);
  void remove_page(CachedPage& page);
  void evict_pages();
  // Moves `page` to the next tier, or removes it.
  void demote_page(CachedPage& page);

  PageArea& area_;
  uint64_t capacity_bytes_ = 0;
  std::array<Tier, kTierCount> tiers_;
  uint64_t load_count_ = 0;
  uint64_t damaged_page_count_ = 0;
};

}  // namespace steadydisk
