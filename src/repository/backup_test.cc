#include <ctime>
#include <numeric>
#include <random>

#include "repository/compaction.h"
#include "repository/group_commit.h"
#include "repository/image_fixture.h"
#include "repository/memory_store_fake.h"
#include "repository/objects/s3_xml.h"
#include "repository/objects/store_fixture.h"
#include "repository/prune.h"

namespace steadydisk::repository {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

Image make_dense_image(size_t block_count) {
  Image image(block_count);
  std::iota(image.begin(), image.end(), 1);
  return image;
}

Layer list_packs(const Manifest& manifest) {
  Layer packs;
  for (const Layer& layer : manifest.layers) {
    packs.insert(packs.end(), layer.begin(), layer.end());
  }
  return packs;
}

uint64_t count_data_blocks(const Manifest& manifest) {
  uint64_t block_count = 0;
  for (const PackReference& pack : list_packs(manifest)) {
    block_count += pack.data_block_count;
  }
  return block_count;
}

class FixedSource final : public BlockSource {
 public:
  explicit FixedSource(std::vector<Result<BlockRun>> runs) : runs_(std::move(runs)) {}

  Result<std::optional<BlockRun>> read_run() override {
    if (index_ == runs_.size()) {
      return std::nullopt;
    }
    return runs_[index_++].map([](const BlockRun& run) { return std::optional(run); });
  }

 private:
  std::vector<Result<BlockRun>> runs_;
  size_t index_ = 0;
};

// Writes, trims, resizes, incremental backups of arbitrary bases, and prunes.
void check_random_history(ObjectStore& store, uint32_t seed, uint64_t job_count) {
  std::mt19937 random(seed);
  std::map<uint64_t, Image> images{{0, Image(12)}};
  for (uint64_t number = 1; number <= job_count; ++number) {
    const uint64_t selected = std::next(images.begin(), random() % images.size())->first;
    if (selected != 0 && random() % 3 == 0) {
      ASSERT_TRUE(is_success(prune_lineage(store, {"a", number}, {selected}, 0)));
      ASSERT_TRUE(is_error(verify_backup(store, {"a", selected}), ErrorCode::kNotFound, "pruned"));
      images.erase(selected);
      continue;
    }
    const uint64_t base = random() % 8 == 0 ? selected : images.rbegin()->first;
    Image& image = images[number] = images[base];
    image.resize(image.size() + random() % 2);
    for (uint32_t change_count = random() % 4; change_count > 0; --change_count) {
      const size_t begin = random() % image.size();
      const size_t end = std::min(begin + 1 + random() % 5, image.size());
      const bool is_trim = random() % 4 == 0;
      for (size_t block = begin; block < end; ++block) {
        image[block] = is_trim ? 0 : random();
      }
    }
    const BackupRequest request = make_request({"a", number}, base, image.size());
    ASSERT_TRUE(is_success(write_image(store, request, images[base], image)));
    const BackupReader reader = get_value(BackupReader::open_backup(store, {"a", number}));
    Image standby = images[base];
    standby.resize(image.size());
    ASSERT_EQ(get_value(apply_runs(*reader.read_changes({0, image.size()}), standby)), image);
    Image expected(image.size());
    std::copy(&image[3], &image[9], &expected[3]);
    ASSERT_EQ(get_value(apply_runs(*reader.read_contents({3, 9}), Image(image.size()))), expected);
  }
  std::vector<uint64_t> numbers;
  for (const BackupHeader& header : get_value(list_backups(store)).backups) {
    ASSERT_EQ(get_value(restore_image(store, header.id)), images.at(header.id.number));
    numbers.push_back(header.id.number);
  }
  ASSERT_EQ(numbers.size(), images.size() - 1);
  ASSERT_TRUE(is_success(prune_lineage(store, {"a", job_count + 1}, numbers, 0)));
  EXPECT_THAT(get_value(store.list_objects("")), SizeIs(2)) << "only two tombstones remain";
}

using StoredBackupTest = StoreFixture;
INSTANTIATE_TEST_SUITE_P(, StoredBackupTest,
                         testing::Values(StoreKind::kDirectory, StoreKind::kS3,
                                         StoreKind::kS3WithObjectLock),
                         testing::PrintToStringParamName());

TEST_P(StoredBackupTest, RestoresARandomHistory) { check_random_history(*store_, 1, 20); }

TEST_P(StoredBackupTest, RestoresFullSizePacksFromACopiedRepository) {
  const Image image = make_dense_image(kMaxPackEntryCount + 100);
  BackupRequest request = make_request({"a", 1}, 0, image.size());
  request.max_pack_entry_count = kMaxPackEntryCount;
  request.header.snapshot.size_bytes -= 512;
  request.header.snapshot.layout = {kSmallStripeSize};
  request.header.snapshot.wrapped_key = "file:1:AAAA";
  request.header.snapshot.layout.key_check_value = 7;
  MemoryStore original;
  EXPECT_THAT(list_packs(get_value(write_image(original, request, {}, image))), SizeIs(2));
  for (const auto& [key, contents] : original.objects) {
    ASSERT_TRUE(is_success(store_->put_object(key, contents, 0)));
  }
  EXPECT_THAT(get_value(list_backups(*store_, "a/")).backups, ElementsAre(request.header));
  EXPECT_EQ(get_value(restore_image(*store_, {"a", 1})), image);
}

using LockedBackupTest = StoreFixture;
INSTANTIATE_TEST_SUITE_P(, LockedBackupTest, testing::Values(StoreKind::kS3WithObjectLock),
                         testing::PrintToStringParamName());

TEST_P(LockedBackupTest, InheritsNoPackBehindADeleteMarker) {
  const Image image{1, 2, 3};
  const Manifest base = get_value(write_image(*store_, make_request({"a", 1}, 0, 3), {}, image));
  ASSERT_TRUE(is_success(store_->delete_object({list_packs(base).at(0).get_key("a")})));
  EXPECT_TRUE(is_error(write_image(*store_, make_request({"a", 2}, 1, 3), image, image),
                       ErrorCode::kCorruption, "delete marker"));
  EXPECT_EQ(get_value(restore_image(*store_, {"a", 1})), image);
}

TEST_P(LockedBackupTest, LocksThePacksOfACopiedBase) {
  const uint64_t lock_end = std::time(nullptr) + 3600;
  const Image image{1, 2, 3, 4, 5};
  const auto write_locked_backup = [&](ObjectStore& store, uint64_t number, const Image& base) {
    BackupRequest request = make_request({"a", number}, number - 1, image.size());
    request.header.retain_until_unix_seconds = lock_end;
    return get_value(write_image(store, request, base, image));
  };
  MemoryStore original;
  write_locked_backup(original, 1, {});
  for (const auto& [key, contents] : original.objects) {
    ASSERT_TRUE(is_success(store_->put_object(key, contents, 0)));
  }
  for (const PackReference& pack : list_packs(write_locked_backup(*store_, 2, image))) {
    EXPECT_GE(get_value(store_->read_lock_end({pack.get_key("a")})), lock_end);
  }
}

TEST_P(LockedBackupTest, SurvivesOverwritesAndDeletions) {
  const uint64_t now = std::time(nullptr);
  const std::vector<Image> images{{}, {1, 2, 3, 4, 5}, {1, 6, 3, 4, 5}, {1, 6, 3, 4, 7}};
  S3Client client = get_value(S3Client::create_client(config_));
  for (const uint64_t number : {1, 2, 3}) {
    BackupRequest request = make_request({"a", number}, number - 1, 5);
    request.header.retain_until_unix_seconds = number == 1 ? 0 : now + number * 3600;
    request.header.snapshot.cut_identity = "cut";
    request.header.group_commit_id = number == 3 ? "g" : "";
    request.lock_margin_seconds = 60;
    for (const PackReference& pack :
         list_packs(get_value(write_image(*store_, request, images[number - 1], images[number])))) {
      const S3Request query{"GET", "site/a/" + pack.get_key("a"), {{"retention", ""}}};
      EXPECT_EQ(parse_retention(client.send_request(query).value_or("")),
                number == 1 ? 0 : now + number * 3600 + 60);
    }
  }
  ASSERT_TRUE(is_success(commit_group(*store_, {"g", {{"a", 3}}})));
  EXPECT_TRUE(is_error(prune_lineage(*store_, {"a", 4}, {2}, now), ErrorCode::kFailedPrecondition,
                       "locked"));
  const std::string abandoned_key = format_object_key({{"a", 5}, ObjectKind::kPack});
  ASSERT_TRUE(is_success(store_->put_object(abandoned_key, "x", now + 3600)));
  const PruneSummary summary = get_value(prune_lineage(*store_, {"a", 6}, {1}, now));
  EXPECT_EQ(summary.deleted_object_count, 1);
  EXPECT_EQ(summary.refused_object_count, 1);

  for (const ObjectInfo& object : get_value(store_->list_objects(""))) {
    std::ignore = store_->delete_object(object.id);
    ASSERT_TRUE(is_success(store_->put_object(object.id.key, "overwritten", 0)));
    ASSERT_TRUE(is_success(store_->delete_object({object.id.key})));
  }
  EXPECT_EQ(get_value(restore_image(*store_, {"a", 2})), images[2]);
  EXPECT_EQ(get_value(restore_image(*store_, {"a", 3})), images[3]);
}

TEST(BackupTest, RestoresManyRandomHistories) {
  for (uint32_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    MemoryStore store;
    check_random_history(store, seed, 50);
  }
}

TEST(BackupTest, RefusesAWrongBaseAndAReusedJobNumber) {
  MemoryStore store;
  const auto write = [&](const BackupRequest& request) {
    return write_image(store, request, {}, {1, 2});
  };
  ASSERT_TRUE(is_success(write(make_request({"a", 2}, 0, 2))));
  const auto expected_objects = store.objects;
  constexpr ErrorCode kMismatch = ErrorCode::kFailedPrecondition;
  EXPECT_TRUE(is_error(write(make_request({"a", 2}, 0, 2)), ErrorCode::kFenced, "superseded"));
  EXPECT_TRUE(is_error(write(make_request({"a", 1}, 0, 2)), ErrorCode::kFenced, "superseded"));
  EXPECT_TRUE(is_error(write(make_request({"b", 3}, 2, 2)), ErrorCode::kNotFound, "backup=b/2"));
  EXPECT_TRUE(is_error(write(make_request({"..", 3}, 0, 2)), ErrorCode::kInvalidArgument, "id="));
  EXPECT_TRUE(is_error(write(make_request({"a", 3}, 2, 1)), kMismatch, "size_bytes"));
  BackupRequest request = make_request({"a", 3}, 2, 2);
  request.header.snapshot.wrapped_key = "wrapped";
  request.header.snapshot.layout.key_check_value = 7;
  EXPECT_TRUE(is_error(write(request), kMismatch, "volume key"));
  request.header.base_identity = "other";
  EXPECT_TRUE(is_error(write(request), kMismatch, "identity=2"));
  request.base_job_number = 0;
  EXPECT_TRUE(is_error(write(request), ErrorCode::kInvalidArgument, "base_identity"));
  EXPECT_TRUE(store.objects == expected_objects);
}

TEST(BackupTest, WritesNoManifestForAnInvalidOrFailedSource) {
  for (const Result<BlockRun>& run :
       {Result<BlockRun>(make_error(ErrorCode::kInvalidArgument, "the source failed")),
        {BlockRun{{1, 3}}},
        {BlockRun{{3, 3}}},
        {BlockRun{{3, 9}}},
        {BlockRun{{3, 4}, "short"}}}) {
    MemoryStore store;
    FixedSource source({BlockRun{{0, 2}}, run});
    EXPECT_TRUE(is_error(write_backup(store, make_request({"a", 1}, 0, 8), source),
                         ErrorCode::kInvalidArgument, "the source"));
    EXPECT_THAT(store.objects, IsEmpty());
  }
}

TEST(CompactionTest, BoundsLayersDeadBlocksAndWrites) {
  MemoryStore store;
  std::mt19937 random(1);
  Image base;
  Image image = make_dense_image(400);
  constexpr uint64_t kBackupCount = 250;
  constexpr uint64_t kChangeCount = 4;
  for (uint64_t number = 2; number <= 2 * kBackupCount; number += 2) {
    BackupRequest request = make_request({"a", number}, number - 2, image.size());
    request.max_pack_entry_count = 100;
    const Manifest manifest = get_value(write_image(store, request, base, image));
    ASSERT_LE(manifest.layers.size(), 12);
    ASSERT_LE(count_data_blocks(manifest), 2 * image.size() + kChangeCount);
    if (number > 2) {
      ASSERT_TRUE(is_success(prune_lineage(store, {"a", number + 1}, {number - 2}, 0)));
    }
    base = image;
    for (uint64_t index = 0; index < kChangeCount; ++index) {
      const uint32_t value = random();
      image[value % image.size()] = value;
    }
  }
  EXPECT_LE(store.written_bytes / kBlockSize, image.size() + 6 * kBackupCount * kChangeCount);
  store.read_count = 0;
  EXPECT_EQ(get_value(restore_image(store, {"a", 2 * kBackupCount})), base);
  EXPECT_LE(store.read_count, 2 * store.objects.size()) << "fragments must share their reads";
}

TEST(CompactionTest, ReclaimsTrimmedDataAndIgnoresTrimmedFreeSpace) {
  MemoryStore store;
  constexpr uint64_t kBlockCount = uint64_t{1} << 34;
  const auto write_trim = [&](uint64_t number, Interval blocks) {
    FixedSource source({BlockRun{blocks}});
    return get_value(
        write_backup(store, make_request({"a", number}, number - 1, kBlockCount), source));
  };
  const Manifest full =
      get_value(write_image(store, make_request({"a", 1}, 0, kBlockCount), {}, {1, 2, 3}));
  EXPECT_EQ(list_packs(write_trim(2, {3, kBlockCount})), list_packs(full));
  EXPECT_EQ(list_packs(write_trim(3, {0, kBlockCount})).back().zero_block_count, 3);
  EXPECT_THAT(list_packs(write_trim(4, {0, 1})), IsEmpty());
}

TEST(CompactionTest, LimitsGeometricallyShrinkingLayers) {
  std::vector<Layer> layers;
  for (uint64_t size = 1 << 30; layers.size() < kMaxLayerCount; size = size * 3 / 4) {
    layers.push_back({{.zero_block_count = layers.empty() ? size * 8 : size}});
  }
  EXPECT_EQ(count_inherited_layers(layers), kMaxLayerCount - 2);
  layers.pop_back();
  EXPECT_EQ(count_inherited_layers(layers), layers.size());
}

TEST(GroupCommitTest, MakesMembersVisibleTogether) {
  MemoryStore store;
  const auto write_member = [&](const JobId& id, const char* cut_identity) {
    BackupRequest request = make_request(id, 0, 1);
    request.header.group_commit_id = "g";
    request.header.snapshot.cut_identity = cut_identity;
    ASSERT_TRUE(is_success(write_image(store, request, {}, {7})));
  };
  const GroupCommit commit{"g", {{"a", 1}, {"a-b", 2}}};
  const GroupCommit mixed_commit{"g", {{"a", 1}, {"a-b", 1}}};
  write_member({"a", 1}, "cut");
  write_member({"a-b", 1}, "other");
  EXPECT_TRUE(is_error(commit_group(store, commit), ErrorCode::kNotFound, "backup=a-b/2"));
  EXPECT_TRUE(is_error(commit_group(store, mixed_commit), ErrorCode::kFailedPrecondition, "other"));
  write_member({"a-b", 2}, "cut");
  EXPECT_THAT(get_value(list_backups(store)).backups, IsEmpty());
  EXPECT_TRUE(
      is_error(verify_backup(store, {"a", 1}), ErrorCode::kFailedPrecondition, "not committed"));
  ASSERT_TRUE(is_success(prune_lineage(store, {"a", 2}, {}, 0)));

  ASSERT_TRUE(is_success(commit_group(store, commit)));
  ASSERT_TRUE(is_success(commit_group(store, commit)));
  EXPECT_TRUE(is_error(commit_group(store, mixed_commit), ErrorCode::kAlreadyExists, "members"));
  EXPECT_THAT(get_value(list_backups(store)).backups, SizeIs(2));
  EXPECT_THAT(get_value(list_backups(store)).unusable_backups, SizeIs(1));

  ASSERT_TRUE(is_success(prune_lineage(store, {"a", 3}, {1}, 0)));
  EXPECT_EQ(get_value(prune_group_commits(store)), 0);
  EXPECT_EQ(get_value(verify_backup(store, {"a-b", 2})), 1);
  ASSERT_TRUE(is_success(prune_lineage(store, {"a-b", 3}, {2}, 0)));
  EXPECT_EQ(get_value(prune_group_commits(store)), 1);
}

}  // namespace
}  // namespace steadydisk::repository
