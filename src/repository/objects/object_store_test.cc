#include <sys/resource.h>
#include <sys/stat.h>

#include <ctime>
#include <random>

#include "posix/partial_file.h"
#include "repository/objects/s3_xml.h"
#include "repository/objects/store_fixture.h"

namespace steadydisk::repository {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> list_keys(ObjectStore& store, const std::string& prefix) {
  std::vector<std::string> keys;
  for (const ObjectInfo& object : get_value(store.list_objects(prefix))) {
    keys.push_back(object.id.key);
  }
  return keys;
}

using ObjectStoreTest = StoreFixture;
INSTANTIATE_TEST_SUITE_P(, ObjectStoreTest,
                         testing::Values(StoreKind::kDirectory, StoreKind::kS3,
                                         StoreKind::kS3WithObjectLock),
                         testing::PrintToStringParamName());

TEST_P(ObjectStoreTest, ReadsExactlyTheRequestedRange) {
  std::string contents(3 << 20, '\0');
  std::ranges::generate(contents, std::minstd_rand(1));
  const uint64_t size = contents.size();
  ASSERT_TRUE(is_success(store_->put_object("a/b/pack", contents, 0)));
  const ObjectInfo object = get_value(store_->list_objects("")).at(0);
  EXPECT_EQ(object.size_bytes, size);
  for (const Interval bytes : {Interval{0, size}, {0, 1}, {4097, 70000}, {size - 1, size}}) {
    EXPECT_TRUE(get_value(store_->get_object(object.id, bytes)) ==
                contents.substr(bytes.begin, bytes.end - bytes.begin));
  }
  for (const Interval bytes : {Interval{size - 1, size + 1}, {size, size + 1}}) {
    EXPECT_TRUE(is_error(store_->get_object(object.id, bytes), ErrorCode::kCorruption,
                         "a/b/pack is truncated"));
  }
  EXPECT_TRUE(is_error(store_->get_object({"a/c"}, {0, 1}), ErrorCode::kNotFound, "a/c"));
}

TEST_P(ObjectStoreTest, ListsByPrefixAndDeletes) {
  for (const char* key : {"b/2", "a/x/1", "b/10", "ab", "b/1"}) {
    ASSERT_TRUE(is_success(store_->put_object(key, "", 0)));
  }
  EXPECT_THAT(list_keys(*store_, ""), ElementsAre("a/x/1", "ab", "b/1", "b/10", "b/2"));
  EXPECT_THAT(list_keys(*store_, "a"), ElementsAre("a/x/1", "ab"));
  EXPECT_THAT(list_keys(*store_, "b/1"), ElementsAre("b/1", "b/10"));
  EXPECT_THAT(list_keys(*store_, "c/"), IsEmpty());
  for (const ObjectInfo& object : get_value(store_->list_objects("b/"))) {
    EXPECT_TRUE(is_success(store_->delete_object(object.id)));
    EXPECT_TRUE(is_success(store_->delete_object(object.id)));
    EXPECT_TRUE(is_error(store_->get_object(object.id, {0, 1}), ErrorCode::kNotFound, "b/"));
  }
  EXPECT_THAT(list_keys(*store_, ""), ElementsAre("a/x/1", "ab"));
}

TEST_P(ObjectStoreTest, RefusesInvalidKeys) {
  for (const char* key : {"", "a/../b", "a//b", "a/", ".a", "a?acl", "a b", "a\n"}) {
    EXPECT_TRUE(is_error(store_->put_object(key, "x", 0), ErrorCode::kInvalidArgument, "key="));
    EXPECT_TRUE(is_error(store_->get_object({key}, {0, 1}), ErrorCode::kInvalidArgument, "key="));
    EXPECT_TRUE(is_error(store_->delete_object({key}), ErrorCode::kInvalidArgument, "key="));
  }
  EXPECT_FALSE(validate_key("/a"));
}

TEST_P(ObjectStoreTest, LocksAnObjectOrRefusesIt) {
  const Result<> result = store_->put_object("a", "x", std::time(nullptr) + 3600);
  if (GetParam() != StoreKind::kS3WithObjectLock) {
    EXPECT_TRUE(is_error(result, ErrorCode::kFailedPrecondition,
                         GetParam() == StoreKind::kS3 ? "ObjectLock" : "object lock"));
    EXPECT_THAT(list_keys(*store_, ""), IsEmpty());
    return;
  }
  ASSERT_TRUE(is_success(result));
  const ObjectId id = get_value(store_->list_objects("")).at(0).id;
  EXPECT_TRUE(is_error(store_->delete_object(id), ErrorCode::kPermissionDenied, "DELETE"));
}

using VersionedStoreTest = StoreFixture;
INSTANTIATE_TEST_SUITE_P(, VersionedStoreTest, testing::Values(StoreKind::kS3WithObjectLock),
                         testing::PrintToStringParamName());

TEST_P(VersionedStoreTest, ListsOverwrittenAndHiddenVersionsAcrossPages) {
  char contents = '0';
  for (const char* key : {"a", "b", "b", "b", "b", "c", "d"}) {
    ASSERT_TRUE(is_success(store_->put_object(key, std::string(1, contents++), 0)));
  }
  ASSERT_TRUE(is_success(store_->delete_object({"b"})));  // It creates a delete marker.
  ASSERT_TRUE(is_success(get_value(make_s3_store(config_, "site/ab"))->put_object("a", "x", 0)));
  for (const uint32_t page_size : {1, 2, 3, 1000}) {
    config_.list_page_size = page_size;
    const auto store = get_value(make_s3_store(config_, "site/a"));
    std::string all_contents;
    for (const ObjectInfo& object : get_value(store->list_objects(""))) {
      all_contents += get_value(store->get_object(object.id, {0, 1}));
    }
    EXPECT_EQ(all_contents, "0123456") << "page_size=" << page_size;
  }
}

TEST_P(VersionedStoreTest, ExtendsALockAndNeverShortensIt) {
  const uint64_t now = std::time(nullptr);
  ASSERT_TRUE(is_success(store_->put_object("a", "x", 0)));
  const ObjectId id = get_value(store_->list_objects("")).at(0).id;
  for (const uint64_t seconds : {3600, 7200, 7200, 5000}) {
    EXPECT_TRUE(is_success(store_->extend_lock(id, now + seconds)));
  }
  S3Client client = get_value(S3Client::create_client(config_));
  EXPECT_EQ(parse_retention(get_value(client.send_request(
                {.method = "GET", .key = "site/a/a", .query = {{"retention", ""}}}))),
            now + 7200);
  EXPECT_TRUE(is_error(store_->extend_lock({"b"}, now + 3600), ErrorCode::kNotFound, "site/a/b"));
}

TEST_P(VersionedStoreTest, ReportsWrongSettings) {
  const auto read_with = [&](std::string S3Config::*field, const char* value) {
    S3Config config = config_;
    config.*field = value;
    return get_value(make_s3_store(config, ""))->get_object({"a"}, {0, 1});
  };
  EXPECT_TRUE(is_error(read_with(&S3Config::secret_access_key, "wrong"),
                       ErrorCode::kPermissionDenied, "SignatureDoesNotMatch"));
  EXPECT_TRUE(is_error(read_with(&S3Config::bucket, "absent"), ErrorCode::kFailedPrecondition,
                       "NoSuchBucket"));
  EXPECT_TRUE(
      is_error(read_with(&S3Config::ca_file, ""), ErrorCode::kFailedPrecondition, "certificate"));
}

TEST(DirectoryStoreTest, DistinguishesAMissingRootFromAnEmptyStore) {
  const TemporaryDirectory directory;
  const auto store = make_directory_store(directory.get_path() / "unmounted");
  constexpr ErrorCode kExpected = ErrorCode::kFailedPrecondition;
  EXPECT_TRUE(is_error(store->list_objects(""), kExpected, "unmounted"));
  EXPECT_TRUE(is_error(store->put_object("a/b", "x", 0), kExpected, "unmounted"));
  EXPECT_TRUE(is_error(store->get_object({"a"}, {0, 1}), kExpected, "unmounted"));
  EXPECT_TRUE(is_error(store->delete_object({"a"}), kExpected, "unmounted"));
}

TEST(DirectoryStoreTest, NeitherReadsNorWritesAReplacedRoot) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = directory.get_path() / "root";
  std::filesystem::create_directory(root);
  const auto store = make_directory_store(root);
  ASSERT_TRUE(is_success(store->put_object("a", "x", 0)));
  std::filesystem::rename(root, directory.get_path() / "old");
  std::filesystem::create_directory(root);
  constexpr ErrorCode kExpected = ErrorCode::kUnavailable;
  EXPECT_TRUE(is_error(store->put_object("b", "x", 0), kExpected, "replaced"));
  EXPECT_TRUE(is_error(store->list_objects(""), kExpected, "replaced"));
  EXPECT_TRUE(is_error(store->get_object({"a"}, {0, 1}), kExpected, "replaced"));
  EXPECT_TRUE(std::filesystem::is_empty(root));
}

TEST(DirectoryStoreTest, OperationFailsIfTheRootDisappearsDuringIt) {
  const TemporaryDirectory directory;
  // The root is a link to its own parent, so the deletion of key="root" removes it.
  std::filesystem::create_directory_symlink(".", directory.get_path() / "root");
  const auto store = make_directory_store(directory.get_path() / "root");
  EXPECT_TRUE(is_error(store->delete_object({"root"}), ErrorCode::kUnavailable, "cannot open"));
}

TEST(DirectoryStoreTest, ListsWhatItHasWrittenThroughALink) {
  const TemporaryDirectory directory;
  const TemporaryDirectory other;
  const auto store = make_directory_store(directory.get_path());
  ASSERT_TRUE(is_success(store->put_object("a/first/1", "x", 0)));
  std::filesystem::create_directory_symlink(other.get_path(), directory.get_path() / "a/second");
  std::filesystem::create_directory_symlink(".", other.get_path() / "cycle");
  ASSERT_TRUE(is_success(store->put_object("a/second/1", "x", 0)));
  EXPECT_THAT(list_keys(*store, "a/"), ElementsAre("a/first/1", "a/second/1"));
  std::filesystem::create_directory_symlink("absent", directory.get_path() / "a/third");
  EXPECT_TRUE(is_error(store->list_objects("a/"), ErrorCode::kFailedPrecondition, "third"));
}

TEST(DirectoryStoreTest, PausedWriterNeitherBlocksNorReplacesAnObject) {
  const TemporaryDirectory directory;
  const auto store = make_directory_store(directory.get_path());
  const PartialFile paused = get_value(PartialFile::open_shared_file(directory.get_path() / "a"));
  ASSERT_TRUE(is_success(store->put_object("a", "x", 0)));
  EXPECT_FALSE(paused.publish_file());
  EXPECT_EQ(get_value(store->get_object({"a"}, {0, 1})), "x");
}

TEST(DirectoryStoreTest, IgnoresSpecialFilesAndNeverOverwrites) {
  const TemporaryDirectory directory;
  const auto store = make_directory_store(directory.get_path());
  ASSERT_TRUE(is_success(store->put_object("a", "x", 0)));
  EXPECT_FALSE(store->put_object("a", "y", 0));
  EXPECT_EQ(get_value(store->get_object({"a"}, {0, 1})), "x");
  std::filesystem::create_symlink("a", directory.get_path() / "link");
  ASSERT_EQ(mkfifo((directory.get_path() / "fifo").c_str(), 0600), 0);
  EXPECT_THAT(list_keys(*store, ""), ElementsAre("a"));
  EXPECT_FALSE(store->get_object({"link"}, {0, 1}));
  EXPECT_FALSE(store->get_object({"fifo"}, {0, 1}));
}

TEST(DirectoryStoreTest, DoesNotPublishAnInterruptedWrite) {
  const TemporaryDirectory directory;
  const auto store = make_directory_store(directory.get_path());
  const auto exit_during_write = [&] {
    const rlimit limit{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, _exit);
    std::ignore = store->put_object("a", std::string(8192, 'x'), 0);
  };
  EXPECT_EXIT(exit_during_write(), testing::ExitedWithCode(SIGXFSZ), "");
  EXPECT_THAT(list_keys(*store, ""), ElementsAre("a.partial"));
}

}  // namespace
}  // namespace steadydisk::repository
