#pragma once

#include <cstdint>

// Volumes that are reverted together commit in two phases, and their grants tell a restored catalog
// how far that had come. All first commit one prepared grant, which changes no block. Only then
// does any start, under the derived grant. See journal/bug-group-revert-after-restore.md.
namespace steadydisk {

// Every other grant exceeds its predecessor by far less, so it has neither form.
inline constexpr uint64_t kJointGrantUnit = uint64_t{1} << 20;
inline constexpr uint64_t kJointGrantStep = kJointGrantUnit * kJointGrantUnit;

// `random_bits` tell it from the grants of other volumes' reverts.
constexpr uint64_t make_prepared_grant(uint64_t highest_grant, uint64_t random_bits) {
  return (highest_grant / kJointGrantStep + 1) * kJointGrantStep +
         random_bits % kJointGrantUnit * kJointGrantUnit;
}
constexpr bool is_prepared_grant(uint64_t grant) {
  return grant >= kJointGrantStep && grant % kJointGrantUnit == 0;
}
constexpr uint64_t get_started_grant(uint64_t prepared_grant) {
  return prepared_grant + kJointGrantUnit / 2;
}
constexpr bool is_started_grant(uint64_t grant) {
  return grant >= kJointGrantStep && grant % kJointGrantUnit == kJointGrantUnit / 2;
}

}  // namespace steadydisk
