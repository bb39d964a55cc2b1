#pragma once

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <string>

#include "base/codec.h"

// Builds an example of any record of the binary codec.
namespace steadydisk {

// By name: the bytes in hexadecimal, then a description of the value that they encode.
using Examples = std::map<std::string, std::string>;

inline std::string format_hex(std::span<const std::byte> bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

// Gives each field of one version a distinct value, and describes the result with the fields'
// names, so that swapping two fields of one type changes the description.
template <uint16_t kVersion>
class ExampleFiller {
 public:
  template <typename T>
  std::string fill_value(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = T{1};  // The enumerators have examples of their own.
      return "1";
    } else if constexpr (Scalar<T>) {
      value = static_cast<T>(++scalar_count_ % (std::same_as<T, bool> ? 2 : 128));
      return fmt::to_string(+value);
    } else if constexpr (Record<T>) {
      std::vector<std::string> parts;
      fill_fields(value.get_fields(), T::get_field_names(), parts);
      visit_field_versions(value, [&](auto& record, auto tag) {
        if (tag() <= kVersion) {
          this->fill_fields(record.get_added_fields(tag), record.get_field_names(tag), parts);
        }
      });
      return fmt::format("{{{}}}", fmt::join(parts, " "));
    } else if constexpr (Sequence<T>) {
      value.resize(1);
      return "[" + fill_value(value[0]) + "]";
    } else if constexpr (requires { value.has_value(); }) {
      return fill_value(value.emplace());
    } else if constexpr (std::same_as<T, Buffer>) {
      return "payload";
    } else {
      return fill_value(value.template emplace<1>());
    }
  }

 private:
  void fill_fields(auto fields, const char* field_names, std::vector<std::string>& parts) {
    const std::vector<std::string> names = absl::StrSplit(field_names, ", ");
    auto name = names.begin();
    std::apply(
        [&](auto&... field) { (parts.push_back(*name++ + "=" + this->fill_value(field)), ...); },
        fields);
  }

  int scalar_count_ = 0;
};

// Such as "Hello" or "change::Padding".
template <typename T>
std::string get_type_name() {
  constexpr std::string_view kPrefix = "T = ";
  const std::string_view signature = __PRETTY_FUNCTION__;
  const size_t begin = signature.find(kPrefix) + kPrefix.size();
  const std::string name(signature.substr(begin, signature.find_first_of(";]", begin) - begin));
  // Only Clang has the first prefix.
  return std::string(absl::StripPrefix(name, "steadydisk::"));
}

// Calls `function` with the name, a filled value and the description of each alternative of
// `Variant` that `kVersion` has.
template <uint16_t kVersion, typename Variant, size_t kIndex = 0>
void visit_alternative_examples(const auto& function) {
  if constexpr (kIndex < std::variant_size_v<Variant>) {
    std::variant_alternative_t<kIndex, Variant> value{};
    const std::string description = ExampleFiller<kVersion>().fill_value(value);
    if (get_required_version<AddedFields::kOmit>(value) <= kVersion) {
      function(get_type_name<decltype(value)>(), Variant(std::move(value)), description);
    }
    visit_alternative_examples<kVersion, Variant, kIndex + 1>(function);
  }
}

}  // namespace steadydisk
