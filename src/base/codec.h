#pragma once

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/buffer.h"

// The binary layout of data messages and disk records. Fields follow in the listed order with no
// padding: a scalar as little-endian bytes, a sequence as a 32-bit count and its elements, an
// optional as a presence byte and its value, a variant as an index byte and its alternative.
// A Buffer field is not encoded: it is the value's payload, and travels beside the bytes.
#define STEADYDISK_FIELDS(...)                        \
  auto get_fields() { return std::tie(__VA_ARGS__); } \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

namespace steadydisk {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept Record = requires(T value) { value.get_fields(); };
template <typename T>
concept Sequence = requires(T value) { value.resize(0); };

class Encoder {
 public:
  // Appends to `output`, which must outlive the encoder.
  explicit Encoder(std::vector<std::byte>& output) : output_(output) {}

  // Measures first, because growing the vector for each field costs more than a second traversal.
  template <typename T>
  void encode(const T& value) {
    size_t size = 0;
    visit_bytes(value, [&](const void*, size_t count) { size += count; });
    output_.resize(output_.size() + size);
    std::byte* position = output_.data() + output_.size() - size;
    visit_bytes(value, [&](const void* bytes, size_t count) {
      std::memcpy(position, bytes, count);
      position += count;
    });
  }

  // The Buffer field of the encoded value, or null. A value has at most one.
  const Buffer* get_payload() const { return payload_; }

 private:
  // Each overload calls `sink` with the address and size of each piece of the encoding, in order.
  template <Scalar T>
  void visit_bytes(T value, const auto& sink) {
    sink(&value, sizeof(value));
  }
  template <Record T>
  void visit_bytes(const T& value, const auto& sink) {
    std::apply([&](const auto&... field) { (this->visit_bytes(field, sink), ...); },
               value.get_fields());
  }
  template <Sequence T>
  void visit_bytes(const T& values, const auto& sink) {
    visit_bytes(static_cast<uint32_t>(values.size()), sink);
    for (const auto& value : values) {
      visit_bytes(value, sink);
    }
  }
  // The same layout as any sequence, in one copy. A block map is gigabytes of these.
  void visit_bytes(const std::vector<uint64_t>& words, const auto& sink) {
    visit_bytes(static_cast<uint32_t>(words.size()), sink);
    if (!words.empty()) {
      sink(words.data(), words.size() * sizeof(uint64_t));
    }
  }
  template <typename T>
  void visit_bytes(const std::optional<T>& value, const auto& sink) {
    visit_bytes(value.has_value(), sink);
    if (value) {
      visit_bytes(*value, sink);
    }
  }
  template <typename... Ts>
  void visit_bytes(const std::variant<Ts...>& value, const auto& sink) {
    visit_bytes(static_cast<uint8_t>(value.index()), sink);
    std::visit([&](const auto& alternative) { this->visit_bytes(alternative, sink); }, value);
  }
  void visit_bytes(const Buffer& payload, const auto& /*sink*/) { payload_ = &payload; }

  std::vector<std::byte>& output_;
  const Buffer* payload_ = nullptr;
};

// Safe on arbitrary input: each method returns false if the input is truncated or malformed, and
// allocates no more elements than the input has bytes. Enumerators are not range-checked.
class Decoder {
 public:
  explicit Decoder(std::span<const std::byte> input, Buffer payload = {})
      : input_(input), payload_(std::move(payload)) {}

  template <Scalar T>
  [[nodiscard]] bool decode(T& value) {
    if (input_.size() < sizeof(value) || (std::same_as<T, bool> && input_[0] > std::byte{1})) {
      return false;
    }
    std::memcpy(&value, input_.data(), sizeof(value));
    input_ = input_.subspan(sizeof(value));
    return true;
  }
  template <Record T>
  [[nodiscard]] bool decode(T& value) {
    return std::apply([&](auto&... field) { return (this->decode(field) && ...); },
                      value.get_fields());
  }
  template <Sequence T>
  [[nodiscard]] bool decode(T& values) {
    uint32_t count = 0;
    if (!decode(count) || count > input_.size()) {
      return false;
    }
    values.resize(count);
    for (auto& value : values) {
      if (!decode(value)) {
        return false;
      }
    }
    return true;
  }
  [[nodiscard]] bool decode(std::vector<uint64_t>& words) {
    uint32_t count = 0;
    if (!decode(count) || count > input_.size() / sizeof(uint64_t)) {
      return false;
    }
    words.resize(count);
    const auto bytes = std::as_writable_bytes(std::span(words));
    std::copy_n(input_.begin(), bytes.size(), bytes.begin());
    input_ = input_.subspan(bytes.size());
    return true;
  }
  template <typename T>
  [[nodiscard]] bool decode(std::optional<T>& value) {
    bool is_present = false;
    value.reset();
    return decode(is_present) && (!is_present || decode(value.emplace()));
  }
  template <typename... Ts>
  [[nodiscard]] bool decode(std::variant<Ts...>& value) {
    uint8_t index = 0;
    size_t candidate = 0;
    return decode(index) && ((index == candidate++ && decode(value.template emplace<Ts>())) || ...);
  }
  [[nodiscard]] bool decode(Buffer& payload) {
    payload = std::move(payload_);
    return true;
  }

  size_t get_remaining_size() const { return input_.size(); }

 private:
  std::span<const std::byte> input_;
  Buffer payload_;
};

}  // namespace steadydisk
