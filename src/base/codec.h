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
#include "base/version.h"

// The binary layout of data messages and disk records. Fields follow in the listed order with no
// padding: a scalar as little-endian bytes, a sequence as a 32-bit count and its elements, an
// optional as a presence byte and its value, a variant as an index byte and its alternative.
// A Buffer field is not encoded: it is the value's payload, and travels beside the bytes.
#define STEADYDISK_FIELDS(...)                                     \
  static const char* get_field_names() { return "" #__VA_ARGS__; } \
  auto get_fields() { return std::tie(__VA_ARGS__); }              \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

// Fields that `version` has added to a record. They follow the older ones. The encoding of an older
// version omits them, and decoding it leaves their defaults. Each needs operator==.
//
// A record that an older version cannot express at all, such as a new alternative of a variant,
// defines `FormatVersion get_min_version() const`.
#define STEADYDISK_FIELDS_SINCE(version, ...)                                                    \
  static const char* get_field_names(::steadydisk::VersionTag<version>) { return #__VA_ARGS__; } \
  auto get_added_fields(::steadydisk::VersionTag<version>) { return std::tie(__VA_ARGS__); }     \
  auto get_added_fields(::steadydisk::VersionTag<version>) const { return std::tie(__VA_ARGS__); }

namespace steadydisk {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept Record = requires(T value) { value.get_fields(); };
template <typename T>
concept Sequence = requires(T value) { value.resize(0); };

template <FormatVersion kVersion>
using VersionTag = std::integral_constant<FormatVersion, kVersion>;

// Calls `function` with `record` and the VersionTag of each of its STEADYDISK_FIELDS_SINCE.
template <FormatVersion kVersion = kOldestVersion + 1>
void visit_field_versions([[maybe_unused]] auto& record, [[maybe_unused]] const auto& function) {
  if constexpr (requires { record.get_added_fields(VersionTag<kVersion>()); }) {
    function(record, VersionTag<kVersion>());
  }
  if constexpr (kVersion < kNewestVersion) {
    visit_field_versions<kVersion + 1>(record, function);
  }
}

enum class AddedFields : uint8_t { kKeep, kOmit };

// The oldest version that can encode `value`. With kOmit, it may lose the values of added fields.
template <AddedFields kAddedFields = AddedFields::kKeep, typename T>
FormatVersion get_required_version(const T& value) {
  FormatVersion version = kOldestVersion;
  [[maybe_unused]] const auto include_parts = [&](const auto&... part) {
    ((version = std::max(version, get_required_version<kAddedFields>(part))), ...);
  };
  if constexpr (Record<T>) {
    if constexpr (requires { value.get_min_version(); }) {
      version = value.get_min_version();
    }
    std::apply(include_parts, value.get_fields());
    if constexpr (kAddedFields == AddedFields::kKeep) {
      visit_field_versions(value, [&]<typename R>(const R& record, auto tag) {
        static const R kDefault{};
        if (record.get_added_fields(tag) != kDefault.get_added_fields(tag)) {
          version = std::max(version, tag());
          std::apply(include_parts, record.get_added_fields(tag));
        }
      });
    }
  } else if constexpr (Sequence<T>) {
    if constexpr (!Scalar<typename T::value_type>) {
      std::ranges::for_each(value, include_parts);
    }
  } else if constexpr (requires { value.has_value(); }) {
    if (value) {
      include_parts(*value);
    }
  } else if constexpr (requires { std::variant_size<T>::value; }) {
    std::visit(include_parts, value);
  }
  return version;
}

// In place of a variant's index: a FormatVersion and the variant in that version follow.
inline constexpr uint8_t kVersionPrefix = 0xff;

// Appends to `output`, which must outlive the encoder.
class Encoder {
 public:
  // For stored records. It encodes kOldestVersion, except that a variant that requires a newer
  // version gets a kVersionPrefix. So a record that uses nothing new keeps its released bytes.
  explicit Encoder(std::vector<std::byte>& output) : output_(output) {}
  // For a reader that learns `version` elsewhere, such as from a frame header.
  Encoder(std::vector<std::byte>& output, FormatVersion version)
      : output_(output), version_(version) {}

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
    const auto visit_fields = [&](const auto&... field) { (this->visit_bytes(field, sink), ...); };
    std::apply(visit_fields, value.get_fields());
    visit_field_versions(value, [&](const auto& record, auto tag) {
      if (tag() <= version_) {
        std::apply(visit_fields, record.get_added_fields(tag));
      }
    });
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
    const FormatVersion outer_version = version_;
    if (outer_version == 0) {
      version_ = get_required_version(value);
      if (version_ > kOldestVersion) {
        visit_bytes(kVersionPrefix, sink);
        visit_bytes(version_, sink);
      }
    }
    visit_bytes(static_cast<uint8_t>(value.index()), sink);
    std::visit([&](const auto& alternative) { this->visit_bytes(alternative, sink); }, value);
    version_ = outer_version;
  }
  void visit_bytes(const Buffer& payload, const auto& /*sink*/) { payload_ = &payload; }

  std::vector<std::byte>& output_;
  FormatVersion version_ = 0;  // Zero while each variant selects its own.
  const Buffer* payload_ = nullptr;
};

// Safe on arbitrary input: each method returns false if the input is truncated or malformed, and
// allocates no more elements than the input has bytes. Enumerators are not range-checked.
class Decoder {
 public:
  // Each constructor reads the output of the corresponding one of Encoder.
  explicit Decoder(std::span<const std::byte> input, Buffer payload = {})
      : input_(input), payload_(std::move(payload)) {}
  Decoder(std::span<const std::byte> input, FormatVersion version, Buffer payload = {})
      : input_(input), payload_(std::move(payload)), version_(version) {}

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
    const auto decode_fields = [&](auto&... field) { return (this->decode(field) && ...); };
    bool is_valid = std::apply(decode_fields, value.get_fields());
    visit_field_versions(value, [&](auto& record, auto tag) {
      is_valid =
          is_valid && (tag() > version_ || std::apply(decode_fields, record.get_added_fields(tag)));
    });
    if constexpr (requires { value.get_min_version(); }) {
      is_valid = is_valid && value.get_min_version() <= std::max(version_, kOldestVersion);
    }
    return is_valid;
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
    const FormatVersion outer_version = version_;
    uint8_t index = 0;
    size_t candidate = 0;
    const bool is_valid = decode_index(index) &&
                          ((index == candidate++ && decode(value.template emplace<Ts>())) || ...);
    version_ = outer_version;
    return is_valid;
  }
  [[nodiscard]] bool decode(Buffer& payload) {
    payload = std::move(payload_);
    return true;
  }

  size_t get_remaining_size() const { return input_.size(); }

 private:
  // Also selects `version_` for the variant, unless that is already set.
  [[nodiscard]] bool decode_index(uint8_t& index) {
    if (!decode(index)) {
      return false;
    }
    if (version_ != 0) {
      return true;
    }
    version_ = kOldestVersion;
    return index != kVersionPrefix || (decode(version_) && version_ > kOldestVersion &&
                                       version_ <= kNewestVersion && decode(index));
  }

  std::span<const std::byte> input_;
  Buffer payload_;
  FormatVersion version_ = 0;  // Zero while each variant selects its own.
};

}  // namespace steadydisk
