#include "api/early_stream_filter.h"

#include <gtest/gtest.h>

namespace steadydisk::api {
namespace {

std::string encode_frame(char type, char flags, char stream_id, const std::string& payload = "") {
  return std::string{0, 0, static_cast<char>(payload.size()), type, flags, 0, 0, 0, stream_id} +
         payload;
}

std::string encode_data(char stream_id) { return encode_frame(0, 1, stream_id, "message"); }
std::string encode_prefix(char stream_id) { return encode_frame(0, 0, stream_id, "messa"); }
std::string encode_remainder(char stream_id) { return encode_frame(0, 1, stream_id, "ge"); }
std::string encode_headers(char stream_id) { return encode_frame(1, 4, stream_id, "headers"); }
std::string encode_window_update(char stream_id) { return encode_frame(8, 0, stream_id, "size"); }
std::string encode_ping(char flags, char stream_id) {
  return encode_frame(6, flags, 0, "call" + std::string{0, 0, 0, stream_id});
}

class EarlyStreamFilterTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0);
    ASSERT_EQ(send_to_server(preface), preface);
  }

  // Passes one byte at a time, and returns what the server receives.
  std::string send_to_server(const std::string& bytes) {
    std::string received;
    for (const char byte : bytes) {
      received += filter_.filter_client_bytes({&byte, 1}).to_server;
    }
    return received;
  }
  std::string send_to_client(const std::string& bytes) {
    return filter_.filter_server_bytes(bytes).to_client;
  }

  const std::string acknowledgement_ = encode_frame(4, 1, 0);
  EarlyStreamFilter filter_;
};

TEST_F(EarlyStreamFilterTest, StreamAfterTheAcknowledgementPassesUnchanged) {
  const std::string bytes =
      acknowledgement_ + encode_headers(1) + encode_data(1) + encode_frame(6, 1, 0, "12345678");
  EXPECT_EQ(send_to_server(bytes), bytes);
  EXPECT_EQ(send_to_client(encode_window_update(1)), encode_window_update(1));
}

TEST_F(EarlyStreamFilterTest, EachEarlyStreamWaitsForItsOwnPing) {
  EXPECT_EQ(send_to_server(encode_headers(1) + encode_data(1) + encode_headers(3)),
            encode_headers(1) + encode_prefix(1) + encode_headers(3));
  EXPECT_EQ(send_to_client(encode_window_update(3)), encode_ping(0, 3) + encode_window_update(3));
  EXPECT_EQ(send_to_server(encode_data(3) + acknowledgement_), encode_prefix(3));
  EXPECT_EQ(send_to_server(encode_ping(1, 3)), encode_remainder(3));
  EXPECT_EQ(send_to_client(encode_headers(1)), encode_ping(0, 1) + encode_headers(1));
  EXPECT_EQ(send_to_server(encode_ping(1, 1)), encode_remainder(1) + acknowledgement_);
}

TEST_F(EarlyStreamFilterTest, CancellationOvertakesTheMessage) {
  const std::string reset = encode_frame(3, 0, 1, "code");
  EXPECT_EQ(send_to_server(encode_headers(1) + encode_data(1) + acknowledgement_ + reset),
            encode_headers(1) + encode_prefix(1) + reset + encode_remainder(1) + acknowledgement_);
}

TEST_F(EarlyStreamFilterTest, PaddingStaysWithTheRemainder) {
  send_to_server(encode_headers(1));
  EXPECT_EQ(send_to_server(encode_frame(0, 9, 1, "\2message..")), encode_prefix(1));
  send_to_client(encode_window_update(1));
  EXPECT_EQ(send_to_server(encode_ping(1, 1)), encode_frame(0, 9, 1, "\2ge.."));
}

TEST_F(EarlyStreamFilterTest, WithheldBytesAreLimited) {
  send_to_server(encode_headers(1) + encode_data(1));
  EXPECT_FALSE(filter_.is_limit_exceeded());
  for (int index = 0; index < 1 << 16; ++index) {
    filter_.filter_client_bytes(encode_data(1));
  }
  EXPECT_TRUE(filter_.is_limit_exceeded());
}

}  // namespace
}  // namespace steadydisk::api
