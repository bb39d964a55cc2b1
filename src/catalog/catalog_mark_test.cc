#include "catalog/catalog_mark.h"

#include <gtest/gtest.h>

#include "catalog/packed_fields.h"

namespace steadydisk {
namespace {

// As release 0.2.1 stores counter 5, gateway hash 0xabcd, grant 4001 and an unfinished import.
constexpr uint64_t kImportVersion = 0x5'abcd'1f43;

proto::VolumeRecord make_packed_record() {
  proto::VolumeRecord volume;
  volume.set_grant(4000);
  volume.set_import_version(kImportVersion);
  return volume;
}

TEST(CatalogMarkTest, UnpacksEachFact) {
  EXPECT_EQ(get_catalog_mark(make_packed_record()).ShortDebugString(),
            "revision: " + std::to_string(kImportVersion) +
                " is_import_unfinished: true pending_grant { grant: 4001 gateway_hash: 43981 }");
  EXPECT_EQ(unpack_catalog_mark(0x1'ffff'0002, 0).pending_grant().ShortDebugString(), "grant: 1");
  // Earlier releases only counted the beginnings and ends of imports.
  EXPECT_EQ(unpack_catalog_mark(6, 2).ShortDebugString(), "revision: 6");
}

TEST(CatalogMarkTest, UnpackedGrantIsTheNearestWithTheStoredBits) {
  for (const uint64_t grant :
       {uint64_t{4001}, uint64_t{4001} + 32768, (uint64_t{1} << 40) + 4001}) {
    for (const uint64_t volume_grant : {grant - 4001, grant - 1, grant, grant + 16000}) {
      EXPECT_EQ(unpack_catalog_mark(kImportVersion, volume_grant).pending_grant().grant(), grant);
    }
  }
}

TEST(CatalogMarkTest, PreviousVersionStoresOnlyThePackedForm) {
  proto::VolumeRecord volume = make_packed_record();
  EXPECT_FALSE(set_import_unfinished(volume, true, kRelease02Version));
  EXPECT_EQ(volume.import_version(), kImportVersion);
  // The end of an import must not carry into the bits of the pending grant.
  EXPECT_TRUE(set_import_unfinished(volume, false, kRelease02Version));
  EXPECT_EQ(volume.import_version(), 0x6'abcd'1f42);
  EXPECT_FALSE(volume.has_catalog_mark());
}

TEST(CatalogMarkTest, FirstMarkOfTheNewestVersionKeepsThePackedFacts) {
  proto::VolumeRecord volume = make_packed_record();
  proto::CatalogMark expected = get_catalog_mark(volume);
  store_catalog_mark(volume, expected, kNewestVersion);
  expected.set_revision(kImportVersion + 1);
  EXPECT_EQ(volume.catalog_mark().ShortDebugString(), expected.ShortDebugString());
  EXPECT_EQ(volume.import_version(), 0);
}

}  // namespace
}  // namespace steadydisk
