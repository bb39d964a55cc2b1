#include "encryption/locked_key_cache.h"

#include <openssl/crypto.h>
#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <span>

#include "base/checksum.h"
#include "posix/files.h"

namespace steadydisk {

LockedKeyCache::LockedKeyCache(const std::filesystem::path& data_directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(data_directory, error);
  name_ = fmt::format("steadydisk keys {} {}", geteuid(), (error ? data_directory : path).string());
}

Result<> LockedKeyCache::attach_next_segment(bool may_create) {
  // IPC_PRIVATE is zero.
  const auto ipc_key =
      static_cast<key_t>(compute_hash(std::as_bytes(std::span(name_)), segments_.size()) >> 33 | 1);
  const std::string description = fmt::format("the shared memory segment with key={:#x}", ipc_key);
  const int id = shmget(ipc_key, sizeof(Slots),
                        static_cast<int>(kPrivateFileMode) | (may_create ? IPC_CREAT : 0));
  shmid_ds status{};
  if (id < 0 || shmctl(id, IPC_STAT, &status) != 0) {
    return make_system_error(errno, "open", description);
  }
  if (status.shm_perm.cuid != geteuid() || (status.shm_perm.mode & 0777) != kPrivateFileMode ||
      status.shm_segsz != sizeof(Slots)) {
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to another program", description);
  }
  if (shmctl(id, SHM_LOCK, nullptr) != 0) {
    return make_system_error(errno, "lock", description + " within RLIMIT_MEMLOCK");
  }
  disable_core_dumps();
  void* address = shmat(id, nullptr, 0);
  if (reinterpret_cast<intptr_t>(address) == -1) {
    return make_system_error(errno, "map", description);
  }
  segments_.push_back({id, {static_cast<Slots*>(address), shmdt}});
  return {};
}

LockedKeyCache::Slot* LockedKeyCache::find_slot(uint64_t check_value) {
  for (size_t index = 0; index < segments_.size() || attach_next_segment(/*may_create=*/false);
       ++index) {
    Slots& slots = *segments_[index].slots;
    if (auto* slot = std::ranges::find(slots, check_value, &Slot::check_value);
        slot != slots.end()) {
      return slot;
    }
  }
  return nullptr;
}

// The check value rejects a slot that a crash has left half written.
std::optional<PlaintextKey> LockedKeyCache::find_key(uint64_t check_value) {
  const Slot* slot = find_slot(check_value);
  if (slot == nullptr) {
    return std::nullopt;
  }
  const Result<PlaintextKey> key =
      PlaintextKey::parse_key({slot->bytes.data(), slot->bytes.size()}, check_value);
  return key ? std::optional(*key) : std::nullopt;
}

Result<> LockedKeyCache::insert_key(const PlaintextKey& key) {
  Slot* slot = find_slot(key.get_check_value());
  if (slot == nullptr) {
    slot = find_slot(0);
  }
  if (slot == nullptr) {
    if (Result<> attached = attach_next_segment(/*may_create=*/true); !attached) {
      return attached;
    }
    slot = segments_.back().slots->data();
  }
  slot->check_value = key.get_check_value();
  std::ranges::copy(key.get_bytes(), slot->bytes.begin());
  return {};
}

void LockedKeyCache::retain_keys(const std::set<uint64_t>& check_values) {
  while (attach_next_segment(/*may_create=*/false)) {
  }
  size_t used_segment_count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    for (Slot& slot : *segments_[index].slots) {
      if (slot.check_value != 0 && check_values.contains(slot.check_value)) {
        used_segment_count = index + 1;
      } else {
        OPENSSL_cleanse(&slot, sizeof(slot));
      }
    }
  }
  for (; segments_.size() > used_segment_count; segments_.pop_back()) {
    shmctl(segments_.back().id, IPC_RMID, nullptr);
  }
}

}  // namespace steadydisk
