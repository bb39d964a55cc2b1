#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace steadydisk::api {

// Filters the HTTP/2 frames of one connection, without I/O.
//
// A stream is early if the client opens it before it acknowledges the server's SETTINGS, so the
// announced window does not delay its message. DATA beyond it is withheld until the client has
// answered a PING that is sent with the server's first frame on that stream. So the client was
// still waiting when the handler began to read. All other streams pass unchanged.
class EarlyStreamFilter {
 public:
  // The stream window that the server announces: the prefix of a gRPC message.
  static constexpr int kStreamWindowBytes = 5;

  struct Output {
    std::string to_client;
    std::string to_server;
  };

  Output filter_client_bytes(std::string_view bytes);
  Output filter_server_bytes(std::string_view bytes);
  // True if the client has sent too much on early streams. The caller closes the connection.
  bool is_limit_exceeded() const;

 private:
  struct EarlyStream {
    std::string withheld_frames;
    size_t window_bytes = kStreamWindowBytes;
    bool is_ping_sent = false;
  };

  void release_stream(uint32_t stream_id, Output& output);

  std::string client_input_;  // An incomplete frame or preface.
  std::string server_input_;
  bool has_preface_ = false;
  bool are_settings_acknowledged_ = false;
  // It follows the last withheld frame, which would otherwise exceed the acknowledged window.
  std::string withheld_acknowledgement_;
  std::map<uint32_t, EarlyStream> early_streams_;  // By stream id.
  size_t withheld_bytes_ = 0;
};

}  // namespace steadydisk::api
