#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <utility>

#include "store/versions/memory_pool.h"

namespace steadydisk {

// A vector of trivial values in the pool, with a header of 16 bytes. Its capacity follows its size
// in both directions, one size class at a time.
template <typename T>
class PooledArray {
  static_assert(std::is_trivial_v<T>);

 public:
  PooledArray() = default;
  PooledArray(PooledArray&& other) noexcept { *this = std::move(other); }
  PooledArray& operator=(PooledArray&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
    return *this;
  }
  ~PooledArray() { resize(0); }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  T* begin() { return data_; }
  T* end() { return data_ + size_; }
  const T* begin() const { return data_; }
  const T* end() const { return data_ + size_; }
  const T& back() const { return data_[size_ - 1]; }
  const T& operator[](size_t index) const { return data_[index]; }
  size_t get_memory_bytes() const { return capacity_ * sizeof(T); }

  void reserve(size_t count) {
    if (count > capacity_) {
      set_capacity(count);
    }
  }
  // Added values are not initialized.
  void resize(size_t count) {
    reserve(count);
    if (count < std::exchange(size_, count) ? count <= capacity_ / 3 : count == 0) {
      set_capacity(count);
    }
  }
  // Replaces [first, last) with `values`, which lie outside the array.
  void replace_range(const T* first, const T* last, std::span<const T> values) {
    const size_t first_index = first - data_;
    const size_t last_index = last - data_;
    const size_t moved_count = size_ - last_index;
    const size_t new_size = first_index + values.size() + moved_count;
    reserve(new_size);
    if (moved_count > 0 && new_size != size_) {
      std::memmove(data_ + new_size - moved_count, data_ + last_index, moved_count * sizeof(T));
    }
    std::ranges::copy(values, data_ + first_index);
    resize(new_size);
  }
  // See compact_object().
  void compact_memory() {
    if (data_ != nullptr && should_move_pooled_object(data_, get_memory_bytes())) {
      set_capacity(capacity_);
    }
  }
  // The cache lines of a cold array then arrive together, not one for each step of a search.
  void prefetch_values() const {
    for (size_t index = 0; index < size_; index += 64 / sizeof(T)) {
      __builtin_prefetch(data_ + index);
    }
  }

 private:
  void set_capacity(size_t count) {
    const size_t size_bytes = round_to_size_class(count * sizeof(T));
    T* data = nullptr;
    if (count > 0) {
      data = static_cast<T*>(allocate_pooled_bytes(size_bytes));
      std::copy_n(data_, size_, data);
    }
    if (data_ != nullptr) {
      free_pooled_bytes(data_, get_memory_bytes());
    }
    data_ = data;
    capacity_ = size_bytes / sizeof(T);
  }

  T* data_ = nullptr;
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace steadydisk
