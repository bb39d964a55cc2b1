#include "worker/backup_index.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "repository/format/envelope.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {
namespace {

using repository::Lineage;
using repository::ObjectStore;
using JobNumbers = std::vector<uint64_t>;
using Slots = std::array<JobNumbers, 2>;

// A read needs a size. So a slot starts with that of its envelope, and is padded to a minimum.
constexpr size_t kSizeDigitCount = 10;
constexpr size_t kMinSlotBytes = 1024;
constexpr size_t kMaxEnvelopeBytes = 64 << 20;
// Under a bucket's default retention, versions accumulate, and only the oldest can be deleted.
constexpr size_t kMaxDeletedVersionCount = 2;

std::string make_slot_key(const std::string& name, size_t slot) {
  return fmt::format("backups/{}/slot-{}", name, slot);
}

std::string make_boundary_key(const std::string& name) {
  return fmt::format("backups/{}/boundary", name);
}

std::string encode_slot(const std::string& key, const JobNumbers& numbers) {
  const std::string envelope =
      repository::encode_envelope(key, [&](Encoder& encoder) { encoder.encode(numbers); });
  std::string bytes = fmt::format("{:0{}}", envelope.size(), kSizeDigitCount) + envelope;
  bytes.resize(std::max(bytes.size(), kMinSlotBytes));
  return bytes;
}

// Empty if the slot is absent or damaged, or is being replaced.
Result<JobNumbers> read_slot(ObjectStore& store, const std::string& key) {
  const auto read_bytes = [&](size_t size_bytes) {
    return read_index_object(store, key, size_bytes).map([](std::optional<std::string> bytes) {
      return std::move(bytes).value_or("");
    });
  };
  Result<std::string> bytes = read_bytes(kMinSlotBytes);
  size_t envelope_bytes = 0;
  if (bytes && absl::SimpleAtoi(bytes->substr(0, kSizeDigitCount), &envelope_bytes) &&
      envelope_bytes <= kMaxEnvelopeBytes && kSizeDigitCount + envelope_bytes > kMinSlotBytes) {
    bytes = read_bytes(kSizeDigitCount + envelope_bytes);
  }
  return bytes.map([&](const std::string& contents) {
    JobNumbers numbers;
    const bool is_intact =
        contents.size() >= kMinSlotBytes &&
        repository::decode_envelope(key, contents.substr(kSizeDigitCount, envelope_bytes),
                                    [&](Decoder& decoder) { return decoder.decode(numbers); });
    return is_intact ? numbers : JobNumbers();
  });
}

Result<Slots> read_slots(ObjectStore& store, const std::string& name) {
  return read_slot(store, make_slot_key(name, 0)).and_then([&](const JobNumbers& first) {
    return read_slot(store, make_slot_key(name, 1)).map([&](const JobNumbers& second) {
      return Slots{first, second};
    });
  });
}

JobNumbers merge_numbers(const JobNumbers& left, const JobNumbers& right) {
  std::set<uint64_t> numbers(left.begin(), left.end());
  numbers.insert(right.begin(), right.end());
  return {numbers.begin(), numbers.end()};
}

// With `includes_unreadable`, an unlisted manifest whose read fails counts as a backup. That is
// safe for the index, whose readers check each number again.
Result<JobNumbers> add_unlisted_backups(const Lineage& lineage, const Slots& slots,
                                        bool includes_unreadable) {
  JobNumbers unlisted_numbers;
  // A pack also reveals a backup of release 0.3.0, which no slot has.
  for (const uint64_t number :
       merge_numbers(merge_numbers(slots[0], slots[1]), lineage.list_pack_job_numbers())) {
    const Result<JobNumbers> found = lineage.find_unlisted_backups({&number, 1});
    if (!found && !(includes_unreadable && found.error().code == ErrorCode::kUnavailable)) {
      return tl::unexpected(found.error());
    }
    if (!found || !found->empty()) {
      unlisted_numbers.push_back(number);
    }
  }
  return merge_numbers(lineage.get_listed_jobs().backup_numbers, unlisted_numbers);
}

// A bucket accepts the write even if it has refused the deletion.
Result<> replace_slot(ObjectStore& store, const std::string& key, const JobNumbers& numbers) {
  return store.list_objects(key).and_then([&](const std::vector<repository::ObjectInfo>& objects) {
    for (size_t index = 0; index < std::min(objects.size(), kMaxDeletedVersionCount); ++index) {
      if (objects[index].id.key != key || !store.delete_object(objects[index].id)) {
        break;
      }
    }
    return store.put_object(key, encode_slot(key, numbers), 0);
  });
}

}  // namespace

Result<JobNumbers> read_backup_index(ObjectStore& store, const std::string& name) {
  return read_slots(store, name).map([](const Slots& slots) {
    return merge_numbers(slots[0], slots[1]);
  });
}

Result<IndexBoundary> read_index_boundary(ObjectStore& store, const std::string& name) {
  return read_slot(store, make_boundary_key(name)).map([](const JobNumbers& numbers) {
    return numbers.size() == 2 ? IndexBoundary{numbers[0], numbers[1]} : IndexBoundary{};
  });
}

Result<> write_index_boundary(ObjectStore& store, const std::string& name,
                              const IndexBoundary& boundary) {
  return replace_slot(store, make_boundary_key(name),
                      {boundary.first_indexed_job, boundary.first_verifiable_job});
}

Result<std::optional<uint64_t>> find_oldest_indexing_job(ObjectStore& store,
                                                         const std::string& name) {
  return read_slots(store, name).map([](const Slots& slots) {
    std::optional<uint64_t> number;
    for (const JobNumbers& slot : slots) {
      if (!slot.empty()) {
        number = std::min(number.value_or(slot.back()), slot.back());
      }
    }
    return number;
  });
}

Result<JobNumbers> list_existing_backups(const Lineage& lineage) {
  return read_slots(lineage.get_store(), lineage.get_name()).and_then([&](const Slots& slots) {
    return add_unlisted_backups(lineage, slots, /*includes_unreadable=*/false);
  });
}

Result<> index_backup(ObjectStore& store, const repository::JobId& job) {
  const Result<Slots> slots = read_slots(store, job.lineage);
  Result<JobNumbers> numbers = slots.and_then([&](const Slots& stored) {
    return Lineage::load_for_new_job(store, job).and_then([&](const Lineage& lineage) {
      return add_unlisted_backups(lineage, stored, /*includes_unreadable=*/true);
    });
  });
  if (!numbers) {
    return tl::unexpected(numbers.error());
  }
  if (!numbers->empty() && numbers->back() >= job.number) {
    return make_error(ErrorCode::kUnavailable, "a listing has omitted {}, which exists",
                      repository::format_object_key({{job.lineage, numbers->back()}}));
  }
  numbers->push_back(job.number);
  const auto older = std::ranges::min_element(
      *slots, {}, [](const JobNumbers& slot) { return slot.empty() ? 0 : slot.back(); });
  return replace_slot(store, make_slot_key(job.lineage, older - slots->begin()), *numbers);
}

}  // namespace steadydisk::worker
