#pragma once

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/check.h"
#include "repository/objects/directory_store.h"
#include "repository/objects/s3_store.h"

namespace steadydisk::repository {

template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  return result ? testing::AssertionSuccess()
                : testing::AssertionFailure() << result.error().message;
}

template <typename T>
testing::AssertionResult is_error(const Result<T>& result, ErrorCode code, std::string_view text) {
  if (result) {
    return testing::AssertionFailure() << "the call succeeded";
  }
  return testing::AssertionResult(result.error().code == code &&
                                  result.error().message.find(text) != std::string::npos)
         << "code=" << static_cast<int>(result.error().code) << ": " << result.error().message;
}

// An error ends the test with an exception.
template <typename T>
T get_value(Result<T> result) {
  EXPECT_TRUE(is_success(result));
  return std::move(result).value();
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() { STEADYDISK_CHECK(mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path get_path() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "steadydisk-repository-XXXXXX";
};

// Runs `function` in a process that ends with this object or with its parent.
class ForkedProcess {
 public:
  explicit ForkedProcess(const std::function<void()>& function) : process_id_(fork()) {
    STEADYDISK_CHECK(process_id_ >= 0);
    if (process_id_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      function();
      _exit(0);
    }
  }
  ForkedProcess(const ForkedProcess&) = delete;
  ~ForkedProcess() {
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

 private:
  pid_t process_id_;
};

enum class StoreKind : uint8_t { kDirectory, kS3, kS3WithObjectLock };

inline void PrintTo(StoreKind kind, std::ostream* output) {
  *output << (kind == StoreKind::kDirectory ? "Directory"
              : kind == StoreKind::kS3      ? "S3"
                                            : "S3WithObjectLock");
}

// Provides an empty store. For S3, it moves the test process into a new network namespace that has
// only a loopback interface, and starts the MinIO of STEADYDISK_MINIO_BINARY there.
class StoreFixture : public testing::TestWithParam<StoreKind> {
 protected:
  void SetUp() override {
    if (GetParam() == StoreKind::kDirectory) {
      store_ = make_directory_store(directory_.get_path());
      return;
    }
    const char* binary = std::getenv("STEADYDISK_MINIO_BINARY");
    if (binary == nullptr || unshare(CLONE_NEWNET) != 0) {
      constexpr std::string_view kReason = "this test needs STEADYDISK_MINIO_BINARY and root";
      const char* ci = std::getenv("CI");
      ASSERT_TRUE(ci == nullptr || *ci == '\0') << kReason;
      GTEST_SKIP() << kReason;
    }
    ASSERT_EQ(std::system("ip link set lo up"), 0);
    start_server(binary);
    ASSERT_TRUE(is_success(create_bucket()));
    store_ = get_value(make_s3_store(config_, "site/a"));
  }

  TemporaryDirectory directory_;
  S3Config config_{.endpoint = "https://127.0.0.1:9000",
                   .bucket = "backups",
                   .access_key_id = "testkey",
                   .secret_access_key = "test/secret:123",
                   .ca_file = directory_.get_path() / "certs/public.crt"};
  std::unique_ptr<ObjectStore> store_;

 private:
  void start_server(const char* binary) {
    static constexpr const char* kScript = R"(
      cd "$1" && mkdir certs
      openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=minio \
        -addext subjectAltName=IP:127.0.0.1 -keyout certs/private.key -out certs/public.crt 2>log
      exec env -i HOME="$1" MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
        MINIO_ROOT_USER="$2" MINIO_ROOT_PASSWORD="$3" \
        "$0" server --quiet --certs-dir certs --address 127.0.0.1:9000 data)";
    const std::string directory = directory_.get_path();
    server_.emplace([&] {
      execl("/bin/sh", "sh", "-ec", kScript, binary, directory.c_str(),
            config_.access_key_id.c_str(), config_.secret_access_key.c_str(), nullptr);
    });
  }

  // Also waits for the server's start.
  Result<std::string> create_bucket() const {
    S3Request request{.method = "PUT"};
    if (GetParam() == StoreKind::kS3WithObjectLock) {
      request.headers = {"x-amz-bucket-object-lock-enabled: true"};
    }
    S3Config config = config_;
    config.initial_retry_delay = 10ms;
    config.max_attempt_count = 25;
    return get_value(S3Client::create_client(config)).send_request(request);
  }

  std::optional<ForkedProcess> server_;
};

}  // namespace steadydisk::repository
