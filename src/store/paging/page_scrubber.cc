#include "store/paging/page_scrubber.h"

#include <spdlog/spdlog.h>

#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxFreedSlotsPerStep = 1024;

}  // namespace

void PageScrubber::start_scrub() {
  if (queue_.empty()) {
    queue_all_pages();
  }
}

void PageScrubber::queue_all_pages() {
  for (const auto& [map_id, map] : directory_.get_maps()) {
    queue_.insert_map(map_id);
  }
}

void PageScrubber::check_orphaned_slots() {
  if (directory_.get_slots().get_slot_count() > directory_.get_usage().slot_count &&
      !is_sweeping() && cache_.get_damaged_page_count() == 0) {
    // A page's slots are those of the page that it replaced, and those that its flush added.
    writer_.set_slot_observer(&marked_slots_.emplace());
    next_chunk_number_ = 0;
    queue_all_pages();
  }
}

void PageScrubber::run_step(PageWriter::Permit permit, Callback<> on_done) {
  if (queue_.empty()) {
    sweep_chunk(std::move(on_done));
    return;
  }
  const std::optional<PageQueue::Entry> entry = queue_.take_page(directory_);
  if (!entry) {
    on_done();
    return;
  }
  permit->set_cost(entry->map.find_page(entry->extent_number)->descriptor.size_bytes +
                   BackgroundScheduler::kOperationCostBytes);
  ++read_count_;
  verify_page(entry->map, entry->extent_number,
              [this, permit = std::move(permit), on_done = std::move(on_done)]() mutable {
                permit.reset();
                --read_count_;
                on_done();
              });
}

void PageScrubber::verify_page(const PagedMap& map, uint32_t extent_number, Callback<> on_done) {
  const PageHandle page = cache_.get_handle(*map.find_page(extent_number));
  if (page->get_versions() == nullptr) {
    cache_.load_page(page, IoClass::kBackground,
                     device_.bind_callback([this, page, on_done = std::move(on_done)](
                                               const Result<>& result) mutable {
                       result ? mark_slots(*page) : finish_sweep();
                       on_done();
                     }));
    return;
  }
  mark_slots(*page);
  area_.read_page(
      page->get_descriptor(), IoClass::kBackground,
      [this, page, label = map.get_label(), extent_number,
       on_done = std::move(on_done)](const Result<ExtentVersions>& versions) mutable {
        if (versions || !page->is_current() ||
            directory_.find_map(label.map_id)->get_label().is_deleted) {
          on_done();
          return;
        }
        spdlog::warn(
            "a map page is being rewritten from memory: {} (member_id={} extent_number={})",
            versions.error().message, label.member_id, extent_number);
        writer_.flush_extent(
            {label.member_id, extent_number}, PageWriter::Purpose::kRewrite, nullptr,
            [this, map_id = label.map_id, extent_number,
             on_done = std::move(on_done)](PageWriter::Outcome outcome) mutable {
              if (outcome == PageWriter::Outcome::kDone) {
                ++rewritten_page_count_;
              } else {
                retries_.insert_extents(map_id, {extent_number, extent_number + 1});
              }
              on_done();
            });
      });
}

void PageScrubber::mark_slots(const CachedPage& page) {
  if (is_sweeping()) {
    marked_slots_->insert_slots(list_extent_slots(*page.get_versions()));
  }
}

void PageScrubber::sweep_chunk(Callback<> on_done) {
  if (next_chunk_number_ >= directory_.get_slots().get_chunk_end()) {
    finish_sweep();
    on_done();
    return;
  }
  std::vector<Slot> slots =
      directory_.get_slots().list_chunk_slots(next_chunk_number_, *marked_slots_);
  if (slots.empty()) {
    ++next_chunk_number_;
    on_done();
    return;
  }
  slots.resize(std::min(slots.size(), kMaxFreedSlotsPerStep));
  writer_.release_orphaned_slots(std::move(slots));
  journal_.sync(std::move(on_done));
}

void PageScrubber::finish_sweep() {
  writer_.set_slot_observer(nullptr);
  marked_slots_.reset();
}

}  // namespace steadydisk
