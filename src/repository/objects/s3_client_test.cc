#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>

#include "posix/descriptor.h"
#include "repository/objects/s3_xml.h"
#include "repository/objects/store_fixture.h"

namespace steadydisk::repository {
namespace {

std::string make_reply(int status, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", status,
                     body.size(), body);
}

// Covers the replies that a healthy server does not send.
class S3ClientTest : public testing::Test {
 protected:
  // The server sends one of `replies` on each connection, and then accepts no more.
  std::unique_ptr<ObjectStore> serve_replies(const std::vector<std::string>& replies) {
    listener_ = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    STEADYDISK_CHECK(bind(listener_.get(), generic_address, size) == 0 &&
                     listen(listener_.get(), 8) == 0 &&
                     getsockname(listener_.get(), generic_address, &size) == 0);
    server_.emplace([&] {
      for (const std::string& reply : replies) {
        const FileDescriptor connection(accept(listener_.get(), nullptr, nullptr));
        std::array<char, 4096> request{};
        for (bool is_first = true; read(connection.get(), request.data(), request.size()) > 0;) {
          if (std::exchange(is_first, false)) {
            send(connection.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
            shutdown(connection.get(), SHUT_WR);
          }
        }
      }
    });
    config_.endpoint = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
    return get_value(make_s3_store(config_, ""));
  }

  Result<std::string> read_range(const std::vector<std::string>& replies) {
    return serve_replies(replies)->get_object({"a"}, {4, 8});
  }

  S3Config config_{.bucket = "backups",
                   .access_key_id = "key",
                   .secret_access_key = "secret",
                   .max_attempt_count = 4,
                   .initial_retry_delay = 1ms};
  FileDescriptor listener_;
  std::optional<ForkedProcess> server_;
};

TEST_F(S3ClientTest, RetriesTransientFailuresUpToTheLimit) {
  const std::string success = make_reply(206, "data");
  const std::string busy = make_reply(503, "<Error><Code>SlowDown</Code></Error>");
  EXPECT_EQ(get_value(read_range({busy, "", success.substr(0, success.size() - 1), success})),
            "data");
  EXPECT_TRUE(is_error(read_range({busy, busy, busy, busy, success}), ErrorCode::kUnavailable,
                       "(attempt_count=4): status=503 code='SlowDown'"));
}

TEST_F(S3ClientTest, RetriesAfterARestartARedirectOrADamagedUpload) {
  for (const std::string& failure : {make_reply(499, ""), make_reply(307, ""),
                                     make_reply(400, "<Error><Code>IncompleteBody</Code></Error>"),
                                     make_reply(400, "<Error><Code>BadDigest</Code></Error>")}) {
    EXPECT_EQ(get_value(read_range({failure, make_reply(206, "data")})), "data");
  }
}

TEST_F(S3ClientTest, DoesNotRetryPermanentFailures) {
  for (const auto& [status, code] : {std::pair{507, ErrorCode::kNoSpace},
                                     {403, ErrorCode::kPermissionDenied},
                                     {404, ErrorCode::kFailedPrecondition},
                                     {301, ErrorCode::kFailedPrecondition}}) {
    EXPECT_TRUE(is_error(read_range({make_reply(status, "<html>")}), code, "attempt_count=1"));
  }
}

TEST_F(S3ClientTest, DistinguishesALockFromAMissingPermission) {
  const std::string denied = make_reply(403, "<Error><Code>AccessDenied</Code></Error>");
  const std::string retention = make_reply(200, format_retention(2'000'000'000));
  EXPECT_TRUE(is_error(serve_replies({denied, retention})->delete_object({"a"}),
                       ErrorCode::kPermissionDenied, "DELETE"));
  EXPECT_TRUE(is_error(serve_replies({denied, denied})->delete_object({"a"}),
                       ErrorCode::kFailedPrecondition, "s3:DeleteObjectVersion"));
}

TEST_F(S3ClientTest, ListsTheArchiveStorageClasses) {
  const std::string reply = make_reply(
      200,
      "<ListVersionsResult><IsTruncated>false</IsTruncated><Version><Key>a</Key><Size>1</Size>"
      "<StorageClass>GLACIER</StorageClass></Version></ListVersionsResult>");
  EXPECT_TRUE(get_value(serve_replies({reply})->list_objects("")).at(0).is_archived);
}

TEST_F(S3ClientTest, EndsAStalledAttempt) {
  config_.max_attempt_count = 1;
  config_.stall_timeout = 1s;
  EXPECT_TRUE(is_error(read_range({}), ErrorCode::kUnavailable, "/backups/a"));
}

TEST_F(S3ClientTest, RefusesBytesOutsideTheRange) {
  EXPECT_TRUE(is_error(read_range({make_reply(200, "data")}), ErrorCode::kIoError, "Range"));
  EXPECT_TRUE(is_error(read_range({make_reply(206, "data+")}), ErrorCode::kIoError, "5 bytes"));
  EXPECT_TRUE(is_error(read_range({make_reply(206, std::string(100'000, 'x'))}),
                       ErrorCode::kIoError, "exceeds"));
}

TEST_F(S3ClientTest, RefusesMalformedListings) {
  for (const auto& [elements, expected] :
       {std::pair{"<Version>", "<ListVersionsResult>"},
        {"", "<IsTruncated>"},
        {"<Version><Key>a</Key><Size>-1</Size></Version>", "<Size>"},
        {"<IsTruncated>true</IsTruncated>", "<NextKeyMarker>"},
        {"<IsTruncated>true</IsTruncated><NextKeyMarker>a</NextKeyMarker>", "repeats a page"}}) {
    const std::string reply =
        make_reply(200, fmt::format("<ListVersionsResult>{}</ListVersionsResult>", elements));
    EXPECT_TRUE(
        is_error(serve_replies({reply, reply})->list_objects(""), ErrorCode::kIoError, expected));
  }
}

// create_client() opens no connection.
TEST_F(S3ClientTest, ValidatesTheEndpoint) {
  for (const char* endpoint :
       {"", "s3.invalid", "http://s3.invalid", "http://127.0.0.1.invalid", "ftp://127.0.0.1",
        "https://s3.invalid/a", "https://a:b@s3.invalid"}) {
    config_.endpoint = endpoint;
    EXPECT_TRUE(is_error(S3Client::create_client(config_), ErrorCode::kInvalidArgument, "https"))
        << endpoint;
  }
  for (const char* endpoint : {"https://s3.invalid/", "http://[::1]:9000", "http://127.0.0.2"}) {
    config_.endpoint = endpoint;
    EXPECT_TRUE(is_success(S3Client::create_client(config_))) << endpoint;
  }
}

}  // namespace
}  // namespace steadydisk::repository
