#include "store/persistence/foreign_write_check.h"

#include <array>

#include "store/persistence/superblock_loader.h"

namespace steadydisk {
namespace {

uint64_t hash_block(const Buffer& blocks, size_t index) {
  return compute_hash(blocks.get_bytes().subspan(index * kBlockSize, kBlockSize));
}

}  // namespace

Error make_foreign_write_error(uint64_t store_id) {
  return {ErrorCode::kAlreadyExists,
          fmt::format("another process has written to this store (store_id={}), probably through "
                      "another path to the same device; do not erase or format it, and run only "
                      "one node for each device",
                      store_id)};
}

ForeignWriteCheck::ForeignWriteCheck(Runtime runtime, Device& device,
                                     BackgroundScheduler& scheduler)
    : device_(runtime.loop, device, scheduler),
      random_(runtime.get_random("recovery")),
      finish_timer_(runtime.loop) {
  device_.set_failure_handler([this](const Error&) { finish_check(/*has_changed=*/false); });
}

void ForeignWriteCheck::record_journal(const Buffer& journal) {
  for (size_t index = 0; index < journal.size() / kBlockSize; ++index) {
    block_hashes_.push_back(hash_block(journal, index));
  }
}

void ForeignWriteCheck::compare_with_device(Callback<Result<>> on_done) {
  on_done_ = std::move(on_done);
  if (device_.has_failed()) {
    finish_check(/*has_changed=*/false);
    return;
  }
  load_or_format_superblock(
      device_, random_, /*format_if_blank=*/false, [this](const Result<LoadedSuperblock>& loaded) {
        if (loaded && (loaded->superblock.store_id != superblock_.store_id ||
                       loaded->superblock.write_count > superblock_.write_count)) {
          finish_check(/*has_changed=*/true);
          return;
        }
        journal_loader_.emplace(device_, Geometry(superblock_.block_count).journal,
                                [this](const Buffer& journal) { compare_journal(journal); });
      });
}

void ForeignWriteCheck::compare_journal(const Buffer& journal) {
  // JournalLoader returns zeros for an unreadable block.
  const uint64_t unreadable_hash = compute_hash(std::array<std::byte, kBlockSize>{});
  bool has_changed = false;
  for (size_t index = 0; index < block_hashes_.size() && !has_changed; ++index) {
    const uint64_t hash = hash_block(journal, index);
    has_changed = hash != block_hashes_[index] && hash != unreadable_hash &&
                  block_hashes_[index] != unreadable_hash;
  }
  finish_check(has_changed);
}

// Deferred, because `on_done_` may destroy this object.
void ForeignWriteCheck::finish_check(bool has_changed) {
  finish_timer_.start(0ns, [this, has_changed] {
    const uint64_t store_id = superblock_.store_id;
    std::exchange(on_done_, nullptr)(
        has_changed ? tl::unexpected(make_foreign_write_error(store_id)) : Result<>());
  });
}

}  // namespace steadydisk
