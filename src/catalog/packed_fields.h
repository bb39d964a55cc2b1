#pragma once

#include <cstdint>

#include "base/version.h"
#include "control/control.pb.h"

// Below cluster version 4, a CatalogMark is packed into an import_version, and a RevertIntent into
// a grant. A mark stays packed until its volume gets the next one, so unpack_catalog_mark() must
// outlive the support for release 0.2.1. The other functions need not.
namespace steadydisk {

inline constexpr FormatVersion kUnpackedFieldsVersion = 4;

// The result's revision is `import_version`, so marks of both forms have one order. Of the grants
// with the stored low bits, the pending one is the nearest to `volume_grant`.
proto::CatalogMark unpack_catalog_mark(uint64_t import_version, uint64_t volume_grant);
// The result exceeds `previous_revision`.
uint64_t pack_catalog_mark(const proto::CatalogMark& mark, uint64_t previous_revision);

// An ordinary grant can have the form of a phase, so never call it from cluster version 4 on.
proto::RevertIntent unpack_revert_intent(uint64_t grant);
// A grant above `highest_grant` with the phase PREPARED, whose id has 20 bits of `hash`.
uint64_t pack_prepared_grant(uint64_t highest_grant, uint64_t hash);
bool has_packed_hash(uint64_t prepared_grant, uint64_t hash);

}  // namespace steadydisk
