#include "store/persistence/device_lease.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "store/persistence/foreign_write_check.h"
#include "store/persistence/superblock.h"

namespace steadydisk {
namespace {

// Both follow each superblock copy. The second repeats the claim once its wait has ended. A flag in
// the first would need a write that could land late, and replace a newer claim.
constexpr uint64_t kClaimBlockOffset = 1;
constexpr uint64_t kSettledClaimBlockOffset = 2;
constexpr Duration kTakeoverDelay = DeviceLease::kDuration * 6 / 5;
constexpr int kMaxPendingCount = 8;

struct Claim {
  uint64_t lock_id = 0;
  uint64_t nonce = 0;

  bool operator==(const Claim&) const = default;
};

Buffer encode_claim(const Claim& claim, uint64_t store_id) {
  Buffer block = Buffer::allocate_zeroed(kBlockSize);
  std::memcpy(block.data(), &claim, sizeof(claim));
  const uint64_t hash = compute_hash(block.get_bytes().first(sizeof(claim)), store_id);
  std::memcpy(block.data() + sizeof(claim), &hash, sizeof(hash));
  return block;
}

std::optional<Claim> decode_claim(std::span<const std::byte> block, uint64_t store_id) {
  std::array<uint64_t, 3> words{};
  std::memcpy(words.data(), block.data(), sizeof(words));
  return words[2] == compute_hash(block.first(sizeof(Claim)), store_id)
             ? std::optional(Claim{words[0], words[1]})
             : std::nullopt;
}

}  // namespace

void DeviceLease::acquire_lease(const Request& request, Callback<bool> on_done) {
  store_id_ = request.store_id;
  check_claim(0, loop_.get_time(), request, std::move(on_done));
}

// Simultaneous claims can leave the copies different.
void DeviceLease::check_claim(uint64_t copy_index, Instant start_time, const Request& request,
                              Callback<bool> on_done) {
  read_claim(
      copy_index, 2, /*is_last=*/false,
      [=, this, on_done = std::move(on_done)](const Buffer& blocks) mutable {
        const Claim claim = decode_claim(blocks.get_bytes(), store_id_).value_or(Claim{});
        const Claim settled_claim =
            decode_claim(blocks.get_bytes().subspan(kBlockSize), store_id_).value_or(Claim{});
        if (claim.lock_id != lock_id_ || claim != settled_claim) {
          replace_claim(request, std::move(on_done));
        } else if (copy_index + 1 < kSuperblockCopyCount) {
          check_claim(copy_index + 1, start_time, request, std::move(on_done));
        } else {
          // The lock proves that the last holder has exited.
          end_time_ = start_time + kDuration;
          on_done(/*has_waited=*/false);
        }
      });
}

void DeviceLease::replace_claim(const Request& request, Callback<bool> on_done) {
  const bool must_wait = !request.is_store_new;
  if (must_wait) {
    spdlog::info(
        "waiting delay_ms={} for the store's previous process, which used another path to the "
        "device or ran before a reboot (store_id={})",
        kTakeoverDelay / 1ms, store_id_);
  }
  const Buffer claim = encode_claim({lock_id_, request.nonce}, store_id_);
  auto settle_claim = [this, claim, must_wait, on_done = std::move(on_done)]() mutable {
    end_time_ = Instant::min();
    write_block_copies(device_, kSettledClaimBlockOffset, claim,
                       [must_wait, on_done = std::move(on_done)]() mutable { on_done(must_wait); });
  };
  write_block_copies(device_, kClaimBlockOffset, claim,
                     [this, must_wait, settle_claim = std::move(settle_claim)]() mutable {
                       timer_.start(must_wait ? kTakeoverDelay : 0ns, std::move(settle_claim));
                     });
}

void DeviceLease::renew_lease() {
  const uint64_t copy_index = pending_counts_[1] < pending_counts_[0] ? 1 : 0;
  if (pending_counts_[copy_index] >= kMaxPendingCount) {
    return;
  }
  read_claim(copy_index, 1, /*is_last=*/false,
             [this, start_time = loop_.get_time()](const Buffer& block) {
               const std::optional<Claim> claim = decode_claim(block.get_bytes(), store_id_);
               if (claim && claim->lock_id != lock_id_) {
                 device_.report_failure(make_foreign_write_error(store_id_));
                 return;
               }
               end_time_ = std::max(end_time_, start_time + kDuration);
               // Each checks the lease again, since the read may have taken longer than it lasts.
               for (Callback<>& on_renewed : std::exchange(waiters_, {})) {
                 on_renewed();
               }
             });
}

void DeviceLease::wait_for_renewal(Callback<> on_renewed) {
  waiters_.emplace_back(device_.bind_callback([this, on_renewed = std::move(on_renewed)]() mutable {
    has_expired() ? wait_for_renewal(std::move(on_renewed)) : on_renewed();
  }));
  if (waiters_.size() == 1) {
    renew_lease();
  }
}

void DeviceLease::read_claim(uint64_t copy_index, size_t block_count, bool is_last,
                             Callback<Buffer> on_done) {
  static_assert(kSuperblockCopyCount == 2);
  ++pending_counts_[copy_index];
  const Buffer blocks = Buffer::allocate(block_count * kBlockSize);
  device_.read_blocks(
      copy_index * kBlocksPerSuperblockCopy + kClaimBlockOffset, blocks, IoClass::kBackground,
      [=, this, on_done = std::move(on_done)](const Result<>& result) mutable {
        --pending_counts_[copy_index];
        if (result || is_last) {
          on_done(result ? blocks : Buffer::allocate_zeroed(blocks.size()));
        } else {
          read_claim(1 - copy_index, block_count, /*is_last=*/true, std::move(on_done));
        }
      });
}

}  // namespace steadydisk
