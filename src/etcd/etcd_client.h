#pragma once

#include <google/protobuf/message_lite.h>
#include <grpcpp/channel.h>
#include <grpcpp/completion_queue.h>

#include <cstddef>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "base/time.h"
#include "io/throttled_warning.h"
#include "tls/credential_reloader.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::etcd {

// etcd presents a renewed certificate only to a new connection.
inline constexpr Duration kCertificateRefreshInterval = 10s;

struct EtcdAddress {
  std::string host_and_port;
  tls::Credential::Pointer credential;  // Null for no TLS. All addresses have one directory.
};

// Calls etcd on one endpoint at a time, and moves to the next when it is unavailable.
// Use and destroy it on the loop's thread. Destruction cancels the calls and their callbacks.
class EtcdClient {
 public:
  using Message = google::protobuf::MessageLite;

  struct Method {
    std::string_view name;
    bool is_idempotent = false;  // If so, a call tries each endpoint once before it fails.
    std::optional<size_t> endpoint_index;  // If set, a call tries only this endpoint.
    bool fetches_certificate = false;      // If so, a call has a connection of its own.
  };

  struct Endpoint {
    EtcdAddress address;
    std::shared_ptr<grpc::Channel> channel;
    std::string certificate;  // In PEM, as last fetched.
  };

  // `addresses` is not empty. `timeout` applies to each attempt.
  EtcdClient(UringEventLoop& loop, const std::vector<EtcdAddress>& addresses, Duration timeout);
  ~EtcdClient();

  // Fails with kInvalidArgument if etcd refused the request, and otherwise with kUnavailable.
  template <typename Response, typename Request>
  void call_method(Method method, Request request, Callback<Result<Response>> on_done) {
    start_call(method, std::make_unique<Request>(std::move(request)), std::make_unique<Response>(),
               [on_done = std::move(on_done)](Result<Message*> response) mutable {
                 on_done(response.map(
                     [](Message* message) { return std::move(*static_cast<Response*>(message)); }));
               });
  }

  // Sends `request`, and parses each reply into `response`, until the stream fails or the handle is
  // destroyed. `on_response` may destroy the handle, but not the client.
  [[nodiscard]] std::shared_ptr<void> open_stream(std::string_view method_name,
                                                  std::unique_ptr<Message> request,
                                                  std::unique_ptr<Message> response,
                                                  Callback<Result<Message*>> on_response);

  const std::vector<Endpoint>& get_endpoints() const { return endpoints_; }

 private:
  struct Call;
  struct Stream;
  // The tag of an operation in the completion queue. Its argument is false after a failure.
  using Completion = Callback<bool>;

  void start_call(Method method, std::unique_ptr<Message> request,
                  std::unique_ptr<Message> response, Callback<Result<Message*>> on_done);
  void start_attempt(Call& call, size_t endpoint_index);
  void finish_attempt(Call& call);
  void advance_stream(Stream& stream, bool is_ok);
  void update_channels(const tls::Credential::Pointer& credential);
  void forward_completions();

  UringEventLoop& loop_;
  Duration timeout_;
  tls::CredentialReloader reloader_;  // For the completion thread, which may block.
  tls::Credential::Pointer
      credential_;  // Its latest result. An open channel may have an older one.
  grpc::CompletionQueue completion_queue_;
  std::vector<Endpoint> endpoints_;
  size_t endpoint_index_ = 0;
  std::map<Call*, std::unique_ptr<Call>> calls_;
  std::map<Stream*, std::unique_ptr<Stream>> streams_;
  ThrottledWarning warning_;
  Lifetime lifetime_;
  std::thread completion_thread_;
};

}  // namespace steadydisk::etcd
