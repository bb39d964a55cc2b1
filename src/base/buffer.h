#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace steadydisk {

// A reference-counted view of pooled memory. Copies share the bytes, so a holder must not modify
// them after it has passed a copy on. All references to one allocation stay on one thread.
class Buffer {
 public:
  static constexpr size_t kAlignment = 4096;

  // Uninitialized memory that starts at a multiple of kAlignment, as O_DIRECT requires.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);

  Buffer() = default;
  Buffer(const Buffer& other)
      : allocation_(other.allocation_), data_(other.data_), size_(other.size_) {
    if (allocation_ != nullptr) {
      ++allocation_->reference_count;
    }
  }
  Buffer(Buffer&& other) noexcept
      : allocation_(std::exchange(other.allocation_, nullptr)),
        data_(std::exchange(other.data_, nullptr)),
        size_(std::exchange(other.size_, 0)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Buffer() {
    if (allocation_ != nullptr && --allocation_->reference_count == 0) {
      release_allocation(allocation_);
    }
  }

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<std::byte> get_bytes() const { return {data_, size_}; }

  // A view of part of this buffer. It keeps the whole allocation alive.
  Buffer get_slice(size_t offset, size_t size) const;

 private:
  struct Allocation {
    std::byte* memory;
    uint32_t reference_count;
    uint32_t size_class;
  };
  class Pool;

  static void release_allocation(Allocation* allocation);

  Allocation* allocation_ = nullptr;
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace steadydisk
