#pragma once

#include <string_view>

namespace steadydisk {

// A tenant owns the volumes and consistency groups that are named TENANT/NAME.
inline constexpr char kTenantSeparator = '/';

// Empty if `name` belongs to no tenant.
inline std::string_view get_tenant(std::string_view name) {
  const size_t index = name.find(kTenantSeparator);
  return name.substr(0, index == std::string_view::npos ? 0 : index);
}

}  // namespace steadydisk
