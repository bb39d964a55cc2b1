#include "store/paging/page_cache.h"

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace steadydisk {
namespace {

// With the list node, the control block and the ExtentVersions.
constexpr size_t kEntryBytes = sizeof(CachedPage) + 192;
// Address tables leave this part of the capacity to loaded pages, which scans and snapshots use.
constexpr uint64_t kMinLoadedDivisor = 32;
constexpr size_t kMaxEvictionVisits = 32;
// After that many, recent use no longer protects a page.
constexpr size_t kMaxSecondChanceVisits = 16;

}  // namespace

void PageCache::set_capacity(uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  evict_pages();
}

uint64_t PageCache::get_table_capacity() const {
  return capacity_bytes_ - capacity_bytes_ / kMinLoadedDivisor;
}

PageHandle PageCache::get_handle(const MapPage& page) {
  if (page.cached == nullptr) {
    CachedPage::List& pages = tiers_[kLoaded].pages;
    page.cached = pages.emplace_back(std::make_shared<CachedPage>(page)).get();
    page.cached->list_entry_ = std::prev(pages.end());
    move_page(*page.cached, kLoaded);
  }
  return *page.cached->list_entry_;
}

void PageCache::load_page(const PageHandle& page, IoClass io_class,
                          Callback<const Result<>&> on_done) {
  STEADYDISK_CHECK(!page->versions_);
  if (const auto waiters = page->waiters_.lock()) {
    waiters->push_back(std::move(on_done));
    return;
  }
  const auto waiters = std::make_shared<CachedPage::Waiters>();
  waiters->push_back(std::move(on_done));
  page->waiters_ = waiters;
  ++load_count_;
  area_.read_page(page->descriptor_, io_class,
                  [this, page, waiters](Result<ExtentVersions> versions) {
                    finish_load(page, std::move(versions));
                  });
}

void PageCache::finish_load(const PageHandle& page, Result<ExtentVersions> versions) {
  const Result<> result = std::move(versions).map([&](ExtentVersions loaded) {
    page->versions_ = std::make_unique<ExtentVersions>(std::move(loaded));
    page->addresses_.reset();
  });
  if (page->owner_ != nullptr) {
    if (!result && !page->owner_->is_damaged) {
      spdlog::warn("the map page at device block={} is unreadable: {}",
                   area_.get_device_block(page->descriptor_.blocks.front().first),
                   result.error().message);
    }
    set_damaged(*page->owner_, !result);
    move_page(*page, kLoaded);
    evict_pages();
  }
  // A waiter may destroy the store, and with it this object.
  const auto waiters = std::exchange(page->waiters_, {}).lock();
  for (Callback<const Result<>&>& waiter : std::exchange(*waiters, {})) {
    waiter(result);
  }
}

void PageCache::insert_page(const MapPage& page, ExtentVersions versions) {
  CachedPage& cached = *get_handle(page);
  cached.versions_ = std::make_unique<ExtentVersions>(std::move(versions));
  move_page(cached, kLoaded);
  evict_pages();
}

std::weak_ptr<CachedPage> PageCache::detach_page(const MapPage& page) {
  set_damaged(page, false);
  if (page.cached == nullptr) {
    return {};
  }
  std::weak_ptr<CachedPage> holders = *page.cached->list_entry_;
  remove_page(*page.cached);
  return holders;
}

void PageCache::set_damaged(const MapPage& page, bool is_damaged) {
  damaged_page_count_ += int64_t{is_damaged} - int64_t{std::exchange(page.is_damaged, is_damaged)};
}

void PageCache::move_page(CachedPage& page, TierIndex tier_index) {
  Tier& source = tiers_[std::exchange(page.tier_index_, tier_index)];
  Tier& target = tiers_[tier_index];
  source.bytes -= page.charged_bytes_;
  page.charged_bytes_ = kEntryBytes +
                        (page.versions_ ? page.versions_->get_usage().memory_bytes : 0) +
                        (page.addresses_ ? page.addresses_->get_memory_bytes() : 0);
  target.bytes += page.charged_bytes_;
  target.pages.splice(target.pages.end(), source.pages, page.list_entry_);
}

void PageCache::remove_page(CachedPage& page) {
  std::exchange(page.owner_, nullptr)->cached = nullptr;
  Tier& tier = tiers_[page.tier_index_];
  tier.bytes -= page.charged_bytes_;
  tier.pages.erase(page.list_entry_);
}

PageCache::TierIndex PageCache::choose_evicted_tier() const {
  if (tiers_[kCompact].bytes + tiers_[kMinimal].bytes <= get_table_capacity()) {
    return kLoaded;
  }
  return tiers_[kCompact].pages.empty() ? kMinimal : kCompact;
}

void PageCache::evict_pages() {
  for (size_t count = 0; count < kMaxEvictionVisits && get_used_bytes() > capacity_bytes_;
       ++count) {
    CachedPage::List& pages = tiers_[choose_evicted_tier()].pages;
    CachedPage& page = *pages.front();
    if (std::exchange(page.is_used_, false) && count < kMaxSecondChanceVisits) {
      pages.splice(pages.end(), pages, pages.begin());
    } else if (pages.front().use_count() > 1) {
      move_page(page, kLoaded);  // In a later tier, it could keep the others from being evicted.
    } else {
      demote_page(page);
    }
  }
}

void PageCache::demote_page(CachedPage& page) {
  if (page.tier_index_ == kMinimal || !(page.versions_ || page.addresses_)) {
    remove_page(page);
    return;
  }
  if (page.tier_index_ == kCompact && page.addresses_) {
    page.addresses_->drop_checksums();
  } else if (page.versions_) {
    AddressTable addresses(*page.versions_);
    if (page.tier_index_ == kCompact) {
      addresses.drop_checksums();
    }
    if (addresses.get_memory_bytes() < page.versions_->get_usage().memory_bytes) {
      page.addresses_ = std::move(addresses);
      page.versions_.reset();
    }
  }
  move_page(page, static_cast<TierIndex>(page.tier_index_ + 1));
}

}  // namespace steadydisk
