#include "store/paging/page_writer.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

// First pages leave this part of the area to the copies of existing ones, and to their growth.
constexpr uint64_t kReserveDivisor = 8;
// The checkpoint log writes a record once, and six times its size of images.
constexpr size_t kCostBytesPerRecordByte = 8;
constexpr size_t kCostBytesPerFreedSlot = 100;
// A step waits for a larger record, which bounds the journal's queue.
constexpr size_t kMaxLazyRecordBytes = 1024;
// The largest extent that returns to the buffer because the area is full.
constexpr size_t kMaxFallbackBytes = size_t{64} << 10;

size_t get_transfer_cost(size_t size_bytes) {
  return count_page_blocks(size_bytes) * kBlockSize + BackgroundScheduler::kOperationCostBytes;
}

// Both are sorted.
std::vector<Slot> subtract_slots(const std::vector<Slot>& slots, const std::vector<Slot>& others) {
  std::vector<Slot> difference;
  std::ranges::set_difference(slots, others, std::back_inserter(difference));
  return difference;
}

}  // namespace

bool PageWriter::is_page_sized(const ExtentVersions& extent) const {
  // The replica's map joins extents that have only whole trims.
  return extent.get_usage().image_bytes >= min_page_bytes_ && !extent.has_only_whole_trims();
}

bool PageWriter::can_create_page(const ExtentVersions& buffer) const {
  return is_page_sized(buffer) &&
         area_.get_free_block_count() > area_.get_block_count() / kReserveDivisor +
                                            count_page_blocks(buffer.get_usage().image_bytes);
}

RetentionContext PageWriter::make_context(Flush& flush) const {
  return {state_.get_replicas().at(flush.key.member_id).get_applied_state(), flush.released_slots,
          state_.get_format_version()};
}

bool PageWriter::is_flush_needed(const Flush& flush) const {
  const ExtentVersions* buffer = find_buffer(flush.key);
  if (!flush.old_page) {
    return buffer != nullptr && is_page_sized(*buffer);
  }
  if (flush.purpose == Purpose::kReclaim) {
    return (buffer != nullptr && has_tombstone(*buffer)) ||
           flush.old_page->get_versions()->has_unneeded_version(
               0, kBlocksPerExtent,
               state_.get_replicas().at(flush.key.member_id).get_applied_state());
  }
  return flush.purpose == Purpose::kRewrite || buffer != nullptr;
}

void PageWriter::flush_extent(ExtentKey key, Purpose purpose, Permit permit,
                              Callback<Outcome> on_done) {
  if (pins_.contains(key) || flushes_.contains(key)) {
    on_done(Outcome::kConflict);
    return;
  }
  Flush& flush = flushes_[key] = {key, purpose, std::move(permit), std::move(on_done)};
  if (const PagedMap* map = state_.get_pages().find_live_map(key.member_id)) {
    if (const MapPage* page = map->find_page(key.extent_number)) {
      flush.old_page = cache_.get_handle(*page);
    }
  }
  if (!flush.old_page || flush.old_page->get_versions() != nullptr) {
    merge_buffer(flush);
    return;
  }
  flush.cost_bytes = get_transfer_cost(flush.old_page->get_descriptor().size_bytes);
  cache_.load_page(flush.old_page, IoClass::kBackground,
                   device_.bind_callback([this, &flush](const Result<>& result) {
                     result ? merge_buffer(flush) : finish_flush(flush, Outcome::kDamaged);
                   }));
}

const ExtentVersions* PageWriter::find_buffer(ExtentKey key) const {
  return state_.get_replicas()
      .at(key.member_id)
      .get_versions()
      .find_extent(key.extent_number * kBlocksPerExtent);
}

void PageWriter::merge_buffer(Flush& flush) {
  if (flush.is_aborted || pins_.contains(flush.key)) {
    finish_flush(flush, Outcome::kConflict);
    return;
  }
  if (!is_flush_needed(flush)) {
    finish_flush(flush, Outcome::kDone);
    return;
  }
  const ExtentVersions* buffer = find_buffer(flush.key);
  flush.buffer_image = encode_extent(buffer);
  flush.merged = copy_extent(flush.old_page ? *flush.old_page->get_versions() : *buffer);
  // The Reclaimer may not have reached an extent without a page.
  bool needs_reclaim = !flush.old_page || flush.purpose != Purpose::kBuffer;
  if (flush.old_page && buffer != nullptr) {
    needs_reclaim |= merge_buffered_versions(flush.merged, *buffer, make_context(flush));
  }
  if (needs_reclaim) {
    flush.merged.reclaim_versions(0, kBlocksPerExtent, make_context(flush));
  }
  if (is_page_sized(flush.merged)) {
    write_page(flush);
  } else {
    commit_flush(flush, std::nullopt);
  }
}

void PageWriter::write_page(Flush& flush) {
  const auto finish_write = [this, &flush](PageDescriptor descriptor) {
    flush.cost_bytes += get_transfer_cost(descriptor.size_bytes);
    if (flush.is_aborted || pins_.contains(flush.key) ||
        encode_extent(find_buffer(flush.key)) != flush.buffer_image) {
      area_.free_blocks(descriptor.blocks);
      finish_flush(flush, Outcome::kConflict);
    } else {
      commit_flush(flush, std::move(descriptor));
    }
  };
  if (area_.write_page(flush.merged, flush.old_page ? 0 : area_.get_block_count() / kReserveDivisor,
                       finish_write)) {
    return;
  }
  free_replaced_pages();
  if (!replaced_pages_.empty()) {
    checkpointer_.request_checkpoint();
    journal_.commit_change(change::Padding{}, Journal::Commit::kOnSync);
    journal_.request_submission();
  } else if (flush.old_page && flush.merged.get_usage().image_bytes <= kMaxFallbackBytes) {
    commit_flush(flush, std::nullopt);
    return;
  }
  finish_flush(flush, Outcome::kConflict);
}

void PageWriter::commit_flush(Flush& flush, std::optional<PageDescriptor> descriptor) {
  const auto [member_id, extent_number] = flush.key;
  const bool has_page = descriptor.has_value();
  change::ReplacePage replacement{state_.get_pages().make_live_label(member_id),
                                  static_cast<uint16_t>(extent_number), std::move(descriptor)};
  change::UpdatePagedSlots update;
  if (has_page) {
    const ExtentVersions* buffer = find_buffer(flush.key);
    update.added_slots = buffer != nullptr ? list_extent_slots(*buffer) : std::vector<Slot>{};
    if (!flush.released_slots.empty()) {
      std::ranges::sort(update.added_slots);
      std::ranges::sort(flush.released_slots);
      update.removed_slots = subtract_slots(flush.released_slots, update.added_slots);
      update.added_slots = subtract_slots(update.added_slots, flush.released_slots);
    }
  } else {
    // The Reclaimer may have passed the extent, and the scan of the pages will.
    flush.merged.reclaim_versions(0, kBlocksPerExtent, make_context(flush));
    replacement.buffer = make_extent_record(flush.merged);
    if (flush.old_page) {
      update.removed_slots = list_extent_slots(*flush.old_page->get_versions());
    }
  }
  flush.cost_bytes += flush.released_slots.size() * kCostBytesPerFreedSlot;
  const size_t record_bytes = (has_page ? 0 : flush.merged.get_usage().image_bytes) +
                              commit_replacement(std::move(replacement), std::move(update),
                                                 std::move(flush.released_slots));
  flush.cost_bytes += record_bytes * kCostBytesPerRecordByte;
  if (has_page) {
    cache_.insert_page(*state_.get_pages().find_live_map(member_id)->find_page(extent_number),
                       std::move(flush.merged));
  }
  ++flush_count_;
  flush.on_done = [this, record_bytes, on_done = std::move(flush.on_done)](Outcome) mutable {
    wait_for_large_record(record_bytes,
                          [on_done = std::move(on_done)]() mutable { on_done(Outcome::kDone); });
  };
  finish_flush(flush, Outcome::kDone);
}

void PageWriter::finish_flush(Flush& flush, Outcome outcome) {
  if (flush.permit) {
    const size_t examined_bytes = flush.old_page ? flush.old_page->get_descriptor().size_bytes : 0;
    flush.permit->set_cost(std::max(flush.cost_bytes, examined_bytes));
  }
  Callback<Outcome> on_done = std::move(flush.on_done);
  flushes_.erase(ExtentKey(flush.key));
  on_done(outcome);
}

void PageWriter::release_page(const PagedMap& map, uint32_t extent_number, Permit permit,
                              Callback<> on_done) {
  const PageHandle page = cache_.get_handle(*map.find_page(extent_number));
  auto release_slots = [this, page, map_id = map.get_label().map_id, extent_number,
                        permit = std::move(permit),
                        on_done = std::move(on_done)](const Result<>& result) mutable {
    const PagedMap& deleted_map = *state_.get_pages().find_map(map_id);
    size_t record_bytes = 0;
    if (result) {
      const std::vector<Slot> slots = list_extent_slots(*page->get_versions());
      record_bytes =
          commit_replacement({deleted_map.get_label(), static_cast<uint16_t>(extent_number)},
                             {.removed_slots = slots}, slots);
    } else {
      discard_page(deleted_map, extent_number);
    }
    if (const Permit ended_permit = std::move(permit)) {
      const PageDescriptor& descriptor = page->get_descriptor();
      ended_permit->set_cost(get_transfer_cost(descriptor.size_bytes) +
                             descriptor.slot_count * kCostBytesPerFreedSlot +
                             record_bytes * kCostBytesPerRecordByte);
    }
    wait_for_large_record(record_bytes, std::move(on_done));
  };
  if (page->get_versions() != nullptr) {
    release_slots(Result<>{});
  } else {
    cache_.load_page(page, IoClass::kBackground, device_.bind_callback(std::move(release_slots)));
  }
}

void PageWriter::discard_page(const PagedMap& map, uint32_t extent_number) {
  change::ReplacePage replacement{map.get_label(), static_cast<uint16_t>(extent_number)};
  if (!replacement.map.is_deleted) {
    const ExtentKey key{replacement.map.member_id, extent_number};
    abort_flushes(key.member_id);
    if (const ExtentVersions* buffer = find_buffer(key)) {
      replacement.buffer = make_extent_record(*buffer);
    }
  }
  commit_replacement(std::move(replacement), {}, {});
}

void PageWriter::release_orphaned_slots(std::vector<Slot> slots) {
  const PageDirectory& pages = state_.get_pages();
  STEADYDISK_CHECK(
      pages.get_usage().slot_count + slots.size() <= pages.get_slots().get_slot_count(),
      "orphaned_slot_count={}", slots.size());
  journal_.commit_change(change::UpdatePagedSlots{.removed_slots = slots},
                         Journal::Commit::kOnSync);
  journal_.release_slots(std::move(slots));
}

size_t PageWriter::commit_replacement(change::ReplacePage replacement,
                                      change::UpdatePagedSlots update,
                                      std::vector<Slot> released_slots) {
  if (const PagedMap* map = state_.get_pages().find_map(replacement.map.map_id)) {
    if (const MapPage* page = map->find_page(replacement.extent_number)) {
      replaced_pages_.push_back(
          {journal_.get_end_position(), page->descriptor.blocks, cache_.detach_page(*page)});
    }
  }
  if (added_slots_ != nullptr) {
    added_slots_->insert_slots(update.added_slots);
  }
  const size_t record_bytes =
      (update.added_slots.size() + update.removed_slots.size()) * sizeof(Slot);
  const bool is_large = record_bytes > kMaxLazyRecordBytes || replacement.buffer;
  journal_.commit_change(std::move(replacement), Journal::Commit::kWithNext);
  journal_.commit_change(std::move(update),
                         is_large ? Journal::Commit::kOnSync : Journal::Commit::kLazy);
  journal_.release_slots(std::move(released_slots));
  return record_bytes;
}

void PageWriter::wait_for_large_record(size_t record_bytes, Callback<> on_done) {
  if (record_bytes > kMaxLazyRecordBytes) {
    journal_.sync(std::move(on_done));
  } else {
    on_done();
  }
}

void PageWriter::abort_flushes(MemberId member_id) {
  for (auto flush = flushes_.lower_bound({member_id, 0});
       flush != flushes_.end() && flush->first.member_id == member_id; ++flush) {
    flush->second.is_aborted = true;
  }
}

// If the journal's last record is damaged, a recovery returns to the page that it replaced.
void PageWriter::free_replaced_pages() {
  const uint64_t checkpointed_position = checkpointer_.get_superblock().journal_start;
  for (size_t count = replaced_pages_.size();
       count > 0 && replaced_pages_.front().journal_position < checkpointed_position; --count) {
    if (replaced_pages_.front().holders.expired()) {
      area_.free_blocks(replaced_pages_.front().blocks);
    } else {
      replaced_pages_.push_back(std::move(replaced_pages_.front()));
    }
    replaced_pages_.pop_front();
  }
}

std::optional<uint64_t> PageWriter::count_replaced_blocks() const {
  if (!flushes_.empty()) {
    return std::nullopt;
  }
  uint64_t block_count = 0;
  for (const ReplacedPage& page : replaced_pages_) {
    for (const PageBlockRun& run : page.blocks) {
      block_count += run.count;
    }
  }
  return block_count;
}

}  // namespace steadydisk
