#include <condition_variable>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "repository/image_fixture.h"
#include "repository/memory_store_fake.h"
#include "repository/objects/store_fixture.h"
#include "repository/prune.h"

namespace steadydisk::repository {
namespace {

using testing::IsEmpty;

// Runs one job at a time, and switches between them in yield_job(), as `seed` determines.
class Scheduler {
 public:
  explicit Scheduler(uint32_t seed) : random_(seed) {}

  void run_jobs(const std::vector<std::function<void()>>& jobs) {
    std::vector<std::jthread> threads;
    const std::lock_guard start_lock(mutex_);
    for (size_t index = 0; index < jobs.size(); ++index) {
      unfinished_jobs_.push_back(index);
      threads.emplace_back([this, &jobs, index] {
        std::unique_lock lock(mutex_);
        wait_for_selection(index);
        lock.unlock();  // A job also yields on its upload thread.
        jobs[index]();
        lock.lock();
        std::erase(unfinished_jobs_, index);
        select_job();
      });
    }
    select_job();
  }

  void yield_job() {
    const std::lock_guard lock(mutex_);
    if (--remaining_step_count_ == 0) {
      const size_t index = current_job_;
      select_job();
      wait_for_selection(index);
    }
  }

 private:
  void select_job() {
    if (!unfinished_jobs_.empty()) {
      current_job_ = unfinished_jobs_[random_() % unfinished_jobs_.size()];
      const uint32_t max_step_count = 8 << random_() % 5;
      remaining_step_count_ = 1 + random_() % max_step_count;
      selected_.notify_all();
    }
  }
  void wait_for_selection(size_t index) {
    selected_.wait(mutex_, [&] { return current_job_ == index; });
  }

  std::mt19937 random_;
  std::mutex mutex_;
  std::condition_variable_any selected_;
  std::vector<size_t> unfinished_jobs_;
  size_t current_job_ = 0;
  uint32_t remaining_step_count_ = 0;
};

// Starts with the chain of backups 1, 2 and 3. Each adds one pack that the later ones need.
class FaultTest : public testing::Test {
 protected:
  FaultTest() {
    for (const uint64_t number : {1, 2, 3}) {
      STEADYDISK_CHECK(write_next_backup(number, number - 1));
    }
    initial_store_ = store_;
  }

  Result<Manifest> write_next_backup(uint64_t number, uint64_t base) {
    Image& image = images_[number] =
        base == 0 ? Image{9, 9, 0, 0, 0, 0, 0, 0, 9, 9} : images_[base];
    image.at(number) = number;
    return write_image(store_, make_request({"a", number}, base, image.size()), images_[base],
                       image);
  }

  Result<PruneSummary> prune_backups(uint64_t number, const std::vector<uint64_t>& removed) {
    return prune_lineage(store_, {"a", number}, removed, 0);
  }

  // Returns the numbers of the listed backups, each of which must restore.
  std::set<uint64_t> restore_listed_backups() {
    std::set<uint64_t> numbers;
    for (const BackupHeader& header : get_value(list_backups(store_)).backups) {
      EXPECT_EQ(get_value(restore_image(store_, header.id)), images_.at(header.id.number));
      numbers.insert(header.id.number);
    }
    return numbers;
  }

  // Runs `job` with a failure at each of its steps in turn, and calls `check` after each run.
  void fail_each_step(const std::function<Result<>()>& job, const std::function<void()>& check) {
    for (int failing_step = 0; !HasFailure(); ++failing_step) {
      SCOPED_TRACE(failing_step);
      store_ = initial_store_;
      int step_count = 0;
      store_.hook = [&]() -> Result<> {
        return step_count++ == failing_step ? make_error(ErrorCode::kNoSpace, "injected")
                                            : Result<>();
      };
      const Result<> result = job();
      store_.hook = nullptr;
      if (step_count <= failing_step) {
        EXPECT_TRUE(is_success(result));
        return;
      }
      EXPECT_TRUE(is_error(result, ErrorCode::kNoSpace, "injected"));
      EXPECT_THAT(get_value(list_backups(store_)).unusable_backups, IsEmpty());
      check();
    }
  }

  MemoryStore store_;
  MemoryStore initial_store_;
  std::map<uint64_t, Image> images_;
};

TEST_F(FaultTest, NamesEachDamagedObject) {
  MemoryStore foreign;
  ASSERT_TRUE(
      write_image(foreign, make_request({"a", 1}, 0, 10), {}, {5, 5, 0, 0, 0, 0, 0, 0, 5, 5}));
  const std::string foreign_pack =
      foreign.objects.at(format_object_key({{"a", 1}, ObjectKind::kPack}));
  for (const auto& [key, bytes] : initial_store_.objects) {
    const ObjectName name = parse_object_key(key).value();
    const JobId id{"a", name.kind == ObjectKind::kPack ? 3 : name.job.number};
    std::vector<std::string> replacements{"", bytes.substr(0, bytes.size() - 1), foreign_pack};
    for (size_t offset = 0; offset < bytes.size(); offset += 61) {
      replacements.emplace_back(bytes)[offset] ^= 1;
    }
    for (const std::string& replacement : replacements) {
      store_.objects[key] = replacement;
      ASSERT_TRUE(is_error(verify_backup(store_, id), ErrorCode::kCorruption, key));
    }
    store_.objects.erase(key);
    EXPECT_TRUE(is_error(
        verify_backup(store_, id),
        name.kind == ObjectKind::kPack ? ErrorCode::kCorruption : ErrorCode::kNotFound, key));
    store_.objects[key] = bytes;
  }
}

TEST_F(FaultTest, NeitherListsNorExtendsABackupWithATruncatedPack) {
  const std::string key = format_object_key({{"a", 2}, ObjectKind::kPack});
  store_.objects.at(key).pop_back();
  EXPECT_EQ(restore_listed_backups(), std::set<uint64_t>{1});
  EXPECT_EQ(get_value(list_backups(store_)).unusable_backups.size(), 2);
  EXPECT_TRUE(is_error(write_next_backup(4, 3), ErrorCode::kCorruption, key));
  EXPECT_TRUE(is_success(write_next_backup(5, 0)));
}

TEST_F(FaultTest, PruneKeepsThePacksOfACorruptManifestAndForeignObjects) {
  store_.objects.at(format_object_key({{"a", 3}})).back() ^= 1;
  store_.objects["lineages/a/notes.txt"] = "foreign";
  const std::string key = format_object_key({{"a", 3}, ObjectKind::kPack});
  EXPECT_TRUE(is_error(prune_backups(4, {}), ErrorCode::kCorruption, "backup=a/3"));
  EXPECT_TRUE(is_error(prune_backups(5, {9}), ErrorCode::kNotFound, "backup=a/9"));
  EXPECT_TRUE(store_.objects.contains(key));
  EXPECT_TRUE(is_success(prune_backups(6, {3})));
  EXPECT_FALSE(store_.objects.contains(key));
  EXPECT_TRUE(store_.objects.contains("lineages/a/notes.txt"));
}

TEST_F(FaultTest, RestoresDespiteACorruptTombstoneAndReplacesIt) {
  ASSERT_TRUE(is_success(prune_backups(4, {1})));
  const std::string key = format_object_key({{"a", 4}, ObjectKind::kTombstone, 1});
  store_.objects.at(key).back() ^= 1;
  EXPECT_EQ(restore_listed_backups(), (std::set<uint64_t>{2, 3}));
  EXPECT_TRUE(is_error(write_next_backup(5, 3), ErrorCode::kCorruption, key));
  EXPECT_TRUE(is_success(prune_backups(6, {})));
  EXPECT_TRUE(is_success(write_next_backup(7, 3)));
}

TEST_F(FaultTest, PrunesABackupThatFailedAtAnyStep) {
  fail_each_step([&] { return write_next_backup(4, 3).map([](const Manifest&) {}); },
                 [&] {
                   const std::set<uint64_t> numbers = restore_listed_backups();
                   store_.objects[format_object_key({{"a", 4}, ObjectKind::kPack, 1, true})] = "x";
                   ASSERT_TRUE(is_success(prune_backups(5, {})));
                   EXPECT_EQ(restore_listed_backups(), numbers);
                   EXPECT_EQ(store_.objects.size(), numbers.contains(4) ? 10 : 8);
                 });
}

TEST_F(FaultTest, CompletesAPruneThatFailedAtAnyStep) {
  fail_each_step(
      [&] {
        return prune_backups(4, {1, 3}).map([](const PruneSummary&) {});
      },
      [&] {
        EXPECT_THAT(restore_listed_backups(),
                    testing::AnyOf(testing::ElementsAre(2), testing::SizeIs(3)));
        ASSERT_TRUE(is_success(prune_backups(5, {1, 3})));
        EXPECT_EQ(restore_listed_backups(), std::set<uint64_t>{2});
        EXPECT_EQ(store_.objects.size(), 5);
      });
}

TEST_F(FaultTest, PruneLosesNoBackupThatItsSecondListingOmits) {
  const std::string tombstone = format_object_key({{"a", 4}, ObjectKind::kTombstone});
  const std::string manifest = format_object_key({{"a", 2}});
  for (const bool omits_all : {true, false}) {
    store_ = initial_store_;
    store_.is_unlisted = [&](const std::string& key) {
      return store_.objects.contains(tombstone) && (omits_all || key == manifest);
    };
    EXPECT_FALSE(prune_backups(4, {1}));
    store_.is_unlisted = nullptr;
    EXPECT_EQ(restore_listed_backups(), (std::set<uint64_t>{2, 3}));
  }
}

TEST_F(FaultTest, PruneLosesNoKnownBackupWhicheverObjectsAreUnlisted) {
  ASSERT_TRUE(is_success(prune_backups(4, {1})));
  ASSERT_TRUE(is_success(write_next_backup(5, 3)));
  const MemoryStore complete = store_;
  for (uint32_t mask = 0; mask < 1U << complete.objects.size() && !HasFailure(); ++mask) {
    SCOPED_TRACE(mask);
    store_ = complete;
    store_.is_unlisted = [&](const std::string& key) {
      const auto object = complete.objects.find(key);
      return object != complete.objects.end() &&
             (mask >> std::distance(complete.objects.begin(), object) & 1) != 0;
    };
    const auto result = prune_lineage(store_, {"a", 6}, {}, 0, {.expected = {{5}, 4}});
    EXPECT_TRUE(result || is_error(result, ErrorCode::kUnavailable, "has omitted"));
    store_.is_unlisted = nullptr;
    EXPECT_EQ(restore_listed_backups(), (std::set<uint64_t>{2, 3, 5}));
  }
}

TEST_F(FaultTest, PruneKeepsWhatAnUntrackedBackupMayNeed) {
  ASSERT_TRUE(is_success(write_next_backup(7, 0)));
  store_.is_unlisted = [](const std::string& key) { return key == format_object_key({{"a", 3}}); };
  const PruneSummary summary =
      get_value(prune_lineage(store_, {"a", 12}, {1, 2, 7}, 0, {.first_job_number = 6}));
  EXPECT_EQ(summary.deferred_object_count, 2);
  EXPECT_FALSE(store_.objects.contains(format_object_key({{"a", 7}, ObjectKind::kPack})));
  ASSERT_TRUE(is_success(prune_lineage(store_, {"a", 13}, {}, 0, {.first_job_number = 6})));
  store_.is_unlisted = nullptr;
  EXPECT_EQ(restore_listed_backups(), std::set<uint64_t>{3});
  ASSERT_TRUE(is_success(prune_backups(14, {3})));
  EXPECT_EQ(store_.objects.size(), 2);
}

TEST_F(FaultTest, PruneKeepsEarlierRemovalsThatItsFirstListingOmits) {
  ASSERT_TRUE(is_success(prune_backups(4, {})));
  const PruneOptions options{.expected = {{}, 4}, .first_job_number = 5};
  ASSERT_TRUE(is_success(prune_lineage(store_, {"a", 6}, {1}, 0, options)));
  const std::string tombstone = format_object_key({{"a", 7}, ObjectKind::kTombstone});
  store_.is_unlisted = [&](const std::string&) { return !store_.objects.contains(tombstone); };
  ASSERT_TRUE(is_success(prune_lineage(store_, {"a", 7}, {}, 0, options)));
  store_.is_unlisted = nullptr;
  EXPECT_TRUE(is_success(prune_lineage(store_, {"a", 8}, {}, 0, options)));
  EXPECT_FALSE(store_.objects.contains(tombstone));
  EXPECT_EQ(restore_listed_backups(), (std::set<uint64_t>{2, 3}));
}

TEST_F(FaultTest, LostManifestStopsPrunesUntilOneNamesIt) {
  ASSERT_TRUE(is_success(prune_backups(4, {})));
  store_.objects.erase(format_object_key({{"a", 2}}));
  EXPECT_TRUE(is_error(prune_backups(5, {}), ErrorCode::kCorruption, "prune --id a/2"));
  EXPECT_TRUE(is_success(prune_backups(6, {2})));
  EXPECT_EQ(restore_listed_backups(), (std::set<uint64_t>{1, 3}));
}

TEST_F(FaultTest, ListingNeitherOmitsNorMisjudgesABackupAfterARefusedRequest) {
  constexpr int kStepCount = 5;  // Two of the listing, and one for each manifest.
  for (int failing_step = 0; failing_step < kStepCount; ++failing_step) {
    int step_count = 0;
    store_.hook = [&]() -> Result<> {
      return step_count++ == failing_step ? make_error(ErrorCode::kFailedPrecondition, "status=404")
                                          : Result<>();
    };
    EXPECT_FALSE(list_backups(store_)) << failing_step;
  }
}

TEST_F(FaultTest, BaseThatCannotBeLockedIsRefusedBeforeAnyUpload) {
  BackupRequest request = make_request({"a", 4}, 3, 10);
  request.header.retain_until_unix_seconds = 1000;
  EXPECT_TRUE(is_error(write_image(store_, request, images_[3], Image(10, 7)),
                       ErrorCode::kCorruption, "cannot lock"));
  EXPECT_EQ(store_.objects, initial_store_.objects);
}

TEST_F(FaultTest, CopyOutlivesItsOriginal) {
  BackupRequest request = make_request({"a", 4}, 3, 10);
  request.header.snapshot.identity = "3";
  const Manifest copy = get_value(copy_backup(store_, request));
  EXPECT_EQ(copy.header.base_identity, "2");
  images_[4] = images_[3];
  ASSERT_TRUE(is_success(prune_backups(5, {1, 2, 3})));
  EXPECT_EQ(restore_listed_backups(), std::set<uint64_t>{4});
}

// Prune 5 pauses at any three steps. In each pause a new backup replaces the previous one, so that
// a listing that spans the pause contains neither. These backups have no changes, and so no packs.
TEST_F(FaultTest, PausedPruneKeepsThePacksOfBackupsThatItsListingsMiss) {
  const auto run_with_pauses = [&](const std::vector<int>& pause_steps, bool deletes_tombstones) {
    SCOPED_TRACE(testing::PrintToString(pause_steps));
    store_ = initial_store_;
    int step_count = 0;
    bool is_paused = false;
    uint64_t newest = 0;
    const auto write_unchanged_backup = [&](uint64_t number, uint64_t base) {
      const Image& image = images_[number] = images_[base];
      return write_image(store_, make_request({"a", number}, base, image.size()), image, image);
    };
    const auto replace_newest = [&](uint64_t number) {
      ASSERT_TRUE(is_success(write_unchanged_backup(number, newest)));
      auto tombstones = store_.objects;
      std::erase_if(tombstones,
                    [](const auto& object) { return !object.first.ends_with("tombstone"); });
      ASSERT_TRUE(is_success(prune_backups(number + 1, {std::exchange(newest, number)})));
      if (!deletes_tombstones) {  // The state of a prune that stopped before its last deletions.
        store_.objects.merge(tombstones);
      }
    };
    store_.hook = [&] {
      if (!std::exchange(is_paused, true)) {
        const int step = step_count++;
        if (step == pause_steps[0] && write_unchanged_backup(6, 3)) {
          newest = 6;
        } else if (newest != 0 && (step == pause_steps[1] || step == pause_steps[2])) {
          replace_newest(step == pause_steps[1] ? 7 : 9);
        }
        is_paused = false;
      }
      return Result<>();
    };
    std::ignore = prune_backups(5, {3});
    store_.hook = nullptr;
    EXPECT_TRUE(newest == 0 || restore_listed_backups().contains(newest));
    return step_count;
  };
  const int step_count = run_with_pauses({-1, -1, -1}, /*deletes_tombstones=*/true);
  for (int third = 0; third < step_count; ++third) {
    for (int second = 0; second < third; ++second) {
      for (int first = 0; first < second && !HasFailure(); ++first) {
        run_with_pauses({first, second, third}, /*deletes_tombstones=*/true);
        run_with_pauses({first, second, third}, /*deletes_tombstones=*/false);
      }
    }
  }
}

// Jobs 4 and 5 belong to workers that were presumed dead, and still run beside the later jobs.
TEST_F(FaultTest, ConcurrentJobsLoseNoConfirmedBackup) {
  std::set<std::pair<uint64_t, bool>> outcomes;
  for (uint32_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    store_ = initial_store_;
    Scheduler scheduler(seed);
    store_.hook = [&] {
      scheduler.yield_job();
      return Result<>();
    };
    std::set<uint64_t> expected{1};
    const auto record_result = [&](uint64_t number, const auto& result) {
      EXPECT_TRUE(result || is_error(result, ErrorCode::kFenced, "superseded") ||
                  is_error(result, ErrorCode::kNotFound, "backup=a/"))
          << result.error().message;
      outcomes.emplace(number, result.has_value());
      return result.has_value();
    };
    const auto run_backup = [&](uint64_t number, uint64_t base) {
      return record_result(number, write_next_backup(number, base)) &&
             expected.insert(number).second;
    };
    const auto run_restore = [&] {
      const Result<Image> image = restore_image(store_, {"a", 3});
      EXPECT_TRUE(!record_result(3, image) || *image == images_[3]);
    };
    const auto run_current_jobs = [&] {
      if (seed % 4 != 0 && run_backup(6, 3) && seed % 4 != 1 && run_backup(7, 6)) {
        expected.erase(6);
        record_result(8, prune_backups(8, {6}));
      }
    };
    scheduler.run_jobs({run_restore, run_current_jobs, [&] { run_backup(4, 1); },
                        [&] {
                          record_result(5, prune_backups(5, {2, 3}));
                        }});
    store_.hook = nullptr;
    EXPECT_THAT(restore_listed_backups(), testing::IsSupersetOf(expected));
  }
  for (const uint64_t number : {3, 4, 5, 6}) {
    EXPECT_TRUE(outcomes.contains({number, false}) && outcomes.contains({number, true})) << number;
  }
}

}  // namespace
}  // namespace steadydisk::repository
