#include "store/versions/memory_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <new>
#include <span>
#include <utility>

namespace steadydisk {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kSlabBytes = 4 * kHugePageBytes;
// A small store keeps small pages, so that it uses only the memory that it touches.
constexpr size_t kSmallPageSlabCount = 3;
constexpr size_t kObjectsPerRefill = 32;
constexpr size_t kMinObjectBytes = round_to_size_class(1);

struct SpanHeader {
  // The list of empty spans, or that of the size class's spans that have a free object.
  SpanHeader* next;
  SpanHeader* previous;
  void* first_free_object;  // Each freed object starts with a pointer to the next.
  uint32_t used_bytes;
};

// Its alignment lets an object's address identify its SpanHeader.
struct alignas(kSlabBytes) Slab {
  static constexpr size_t kSpanCount = kSlabBytes / (kPoolSpanBytes + sizeof(SpanHeader));

  static size_t get_offset(const void* address) {
    return reinterpret_cast<uintptr_t>(address) % kSlabBytes;
  }
  static Slab& find_slab(void* address) {
    return *reinterpret_cast<Slab*>(static_cast<std::byte*>(address) - get_offset(address));
  }
  static SpanHeader& find_header(void* object) {
    return find_slab(object).headers[get_offset(object) / kPoolSpanBytes];
  }
  static std::byte* get_span_memory(SpanHeader& header) {
    Slab& slab = find_slab(&header);
    return slab.spans[&header - slab.headers.data()].data();
  }

  std::array<std::array<std::byte, kPoolSpanBytes>, kSpanCount> spans;
  std::array<SpanHeader, kSpanCount> headers;
};

class MemoryPool {
 public:
  void allocate_objects(size_t object_bytes, std::span<void*> objects) {
    const std::lock_guard lock(mutex_);
    for (void*& object : objects) {
      object = allocate_object(object_bytes);
    }
  }

  void free_objects(size_t object_bytes, std::span<void* const> objects) {
    const std::lock_guard lock(mutex_);
    for (void* object : objects) {
      free_object(object, object_bytes);
    }
  }

  bool should_move_object(void* object, size_t object_bytes) {
    const std::lock_guard lock(mutex_);
    const SpanHeader& span = Slab::find_header(object);
    return span.used_bytes < kPoolSpanBytes &&
           &span != partial_spans_[object_bytes / kMinObjectBytes];
  }

  size_t get_peak_bytes() {
    const std::lock_guard lock(mutex_);
    return span_count_ * kPoolSpanBytes;
  }

  PoolUsage get_usage() {
    const std::lock_guard lock(mutex_);
    const size_t fragmented_bytes = used_span_count_ * kPoolSpanBytes - object_bytes_;
    size_t compactable_bytes = fragmented_bytes;
    for (const SpanHeader* span : partial_spans_) {
      compactable_bytes -= span != nullptr ? kPoolSpanBytes - span->used_bytes : 0;
    }
    return {.fragmented_bytes = fragmented_bytes,
            .empty_span_bytes = (span_count_ - used_span_count_) * kPoolSpanBytes,
            .compactable_bytes = compactable_bytes};
  }

 private:
  void* allocate_object(size_t object_bytes) {
    SpanHeader*& list = partial_spans_[object_bytes / kMinObjectBytes];
    if (list == nullptr) {
      link_span(list, take_empty_span());
    }
    SpanHeader& span = *list;
    // Without a freed object, the objects in use are a prefix of the span.
    const bool is_reused = span.first_free_object != nullptr;
    void* object =
        is_reused ? span.first_free_object : Slab::get_span_memory(span) + span.used_bytes;
    ASAN_UNPOISON_MEMORY_REGION(object, object_bytes);
    if (is_reused) {
      span.first_free_object = *static_cast<void**>(object);
    }
    span.used_bytes += object_bytes;
    object_bytes_ += object_bytes;
    if (span.used_bytes == kPoolSpanBytes) {
      unlink_span(list, span);
    }
    return object;
  }

  void free_object(void* object, size_t object_bytes) {
    SpanHeader*& list = partial_spans_[object_bytes / kMinObjectBytes];
    SpanHeader& span = Slab::find_header(object);
    *static_cast<void**>(object) = std::exchange(span.first_free_object, object);
    ASAN_POISON_MEMORY_REGION(object, object_bytes);
    if (span.used_bytes == kPoolSpanBytes) {
      link_span(list, span);
    }
    span.used_bytes -= object_bytes;
    object_bytes_ -= object_bytes;
    if (span.used_bytes == 0) {
      unlink_span(list, span);
      link_span(empty_spans_, span);
      --used_span_count_;
    }
  }

  static void link_span(SpanHeader*& list, SpanHeader& span) {
    span.previous = nullptr;
    span.next = std::exchange(list, &span);
    if (span.next != nullptr) {
      span.next->previous = &span;
    }
  }

  static void unlink_span(SpanHeader*& list, SpanHeader& span) {
    (span.previous != nullptr ? span.previous->next : list) = span.next;
    if (span.next != nullptr) {
      span.next->previous = span.previous;
    }
  }

  SpanHeader& take_empty_span() {
    SpanHeader* span = empty_spans_;
    if (span != nullptr) {
      unlink_span(empty_spans_, *span);
    } else {
      if (span_count_ % Slab::kSpanCount == 0) {
        slabs_.push_back(std::make_unique_for_overwrite<Slab>());
        if (slabs_.size() > kSmallPageSlabCount) {
          request_huge_pages(slabs_.back().get(), kSlabBytes);
        }
      }
      span = &slabs_.back()->headers[span_count_++ % Slab::kSpanCount];
    }
    ++used_span_count_;
    return *span = {};
  }

  std::mutex mutex_;  // Recovery allocates on several threads.
  std::vector<std::unique_ptr<Slab>> slabs_;
  size_t span_count_ = 0;  // Those that have ever been in use.
  size_t used_span_count_ = 0;
  size_t object_bytes_ = 0;
  SpanHeader* empty_spans_ = nullptr;
  std::array<SpanHeader*, kPoolSpanBytes / kMinObjectBytes + 1> partial_spans_{};
};

MemoryPool& get_pool() {
  static MemoryPool pool;
  return pool;
}

thread_local PoolThreadCache* thread_cache = nullptr;

}  // namespace

PoolThreadCache::PoolThreadCache() : outer_cache_(std::exchange(thread_cache, this)) {}

PoolThreadCache::~PoolThreadCache() {
  thread_cache = outer_cache_;
  for (size_t index = 0; index < objects_.size(); ++index) {
    if (!objects_[index].empty()) {
      get_pool().free_objects(index * kMinObjectBytes, objects_[index]);
    }
  }
}

std::vector<void*>* PoolThreadCache::find_objects(size_t object_bytes) {
  return thread_cache != nullptr && object_bytes <= kMaxObjectBytes
             ? &thread_cache->objects_[object_bytes / kMinObjectBytes]
             : nullptr;
}

void* allocate_pooled_bytes(size_t size_bytes) {
  const size_t object_bytes = round_to_size_class(size_bytes);
  if (object_bytes > kPoolSpanBytes) {
    return operator new(object_bytes);
  }
  void* object = nullptr;
  if (std::vector<void*>* objects = PoolThreadCache::find_objects(object_bytes)) {
    if (objects->empty()) {
      objects->resize(kObjectsPerRefill);
      get_pool().allocate_objects(object_bytes, *objects);
    }
    object = objects->back();
    objects->pop_back();
  } else {
    get_pool().allocate_objects(object_bytes, {&object, 1});
  }
  return object;
}

void free_pooled_bytes(void* object, size_t size_bytes) {
  const size_t object_bytes = round_to_size_class(size_bytes);
  if (object_bytes > kPoolSpanBytes) {
    operator delete(object);
  } else if (std::vector<void*>* objects = PoolThreadCache::find_objects(object_bytes)) {
    objects->push_back(object);
  } else {
    get_pool().free_objects(object_bytes, {&object, 1});
  }
}

bool should_move_pooled_object(void* object, size_t size_bytes) {
  const size_t object_bytes = round_to_size_class(size_bytes);
  return object_bytes < kPoolSpanBytes && get_pool().should_move_object(object, object_bytes);
}

size_t get_peak_pooled_bytes() { return get_pool().get_peak_bytes(); }

PoolUsage get_pool_usage() { return get_pool().get_usage(); }

void request_huge_pages(void* memory, size_t size_bytes) {
  if (std::align(kHugePageBytes, kHugePageBytes, memory, size_bytes) != nullptr) {
    madvise(memory, size_bytes - size_bytes % kHugePageBytes, MADV_HUGEPAGE);
  }
}

}  // namespace steadydisk
